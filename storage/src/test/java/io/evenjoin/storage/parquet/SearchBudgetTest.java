package io.evenjoin.storage.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.storage.parquet.PageCompressor.Effort;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;

/** Pages whose sizes are given, as parts of their raw bytes. */
class SearchBudgetTest {
    private static final int PAGES = 1000;
    private static final int RAW_BYTES = 1 << 20;

    /** @param size as a part of that with the usual search of every page */
    private record Outcome(double size, double unsearchedPart) {}

    @Test
    void mostPagesGoUnsearchedIfASearchSavesLittle() {
        Outcome outcome = write(0.44, page -> 0.39, 0.94);

        assertThat(outcome.size()).isLessThan(1.07);
        assertThat(outcome.unsearchedPart()).isGreaterThan(0.6);
    }

    @Test
    void fewDoIfItSavesMuch() {
        assertThat(write(0.6, page -> 0.05, 1).size()).isLessThan(1.07);
    }

    @Test
    void pagesThatHardlyShrinkDoNotExcuseTheOthers() {
        Random random = new Random(1);

        assertThat(write(0.6, page -> random.nextInt(5) == 0 ? 0.6 : 0.05, 1).size())
                .isLessThan(1.07);
        assertThat(write(0.6, page -> page < 100 ? 0.6 : 0.05, 1).size()).isLessThan(1.1);
    }

    private static Outcome write(double unsearched, IntToDoubleFunction usual, double longerOverUsual) {
        SearchBudget budget = new SearchBudget();
        double size = 0;
        double usualSize = 0;
        double unsearchedPages = 0;
        for (int page = 0; page < PAGES; page++) {
            double usualRatio = usual.applyAsDouble(page);
            Effort effort = budget.effortFor(RAW_BYTES);
            double ratio = switch (effort) {
                case SEARCH_AND_HUFFMAN -> usualRatio;
                case LONGER_SEARCH -> usualRatio * longerOverUsual;
                default -> unsearched;
            };
            budget.record(effort, RAW_BYTES, (long) (ratio * RAW_BYTES));
            size += ratio;
            usualSize += usualRatio;
            unsearchedPages += effort.knowsMatches() ? 1 : 0;
        }
        return new Outcome(size / usualSize, unsearchedPages / PAGES);
    }
}
