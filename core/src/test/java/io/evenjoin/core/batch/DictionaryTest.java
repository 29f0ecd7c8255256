package io.evenjoin.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DictionaryTest {
    @Test
    void numbersDistinctValuesInOrder() {
        Dictionary dictionary = Texts.dictionary(List.of("US", "", "US", "a value of over two words"));

        assertThat(Texts.of(dictionary.entries(), dictionary.size()))
                .containsExactly("US", "", "a value of over two words");
        assertThat(Texts.idOf(dictionary, "")).isEqualTo(1);
        assertThat(Texts.idOf(dictionary, "a value of over two words")).isEqualTo(2);
        assertThat(Texts.idOf(dictionary, "a value of OVER two words")).isEqualTo(Dictionary.ABSENT);
        assertThat(Texts.idOf(dictionary, "US\0")).isEqualTo(Dictionary.ABSENT);
    }

    @Test
    void holdsNearlyAllValuesUpToItsLimit() {
        List<String> values = IntStream.range(0, 70_000)
                .mapToObj(i -> "site-" + i + ".example")
                .toList();
        Dictionary dictionary = Texts.dictionary(values);

        assertThat(dictionary.size()).isBetween(Dictionary.MAX_ENTRIES - 100, Dictionary.MAX_ENTRIES);
        List<String> entries = Texts.of(dictionary.entries(), dictionary.size());
        assertThat(IntStream.range(0, entries.size())).allMatch(id -> Texts.idOf(dictionary, entries.get(id)) == id);
    }

    @Test
    void aColumnHasTheValuesAndTheSizeOfThePlainOne() {
        List<String> values = Arrays.asList("DE", "US", null, "Tuvalu", "", "DE");
        DictionaryColumn column = Texts.encoded(Texts.dictionary(List.of("US", "DE")), values);
        int[] positions = {5, 3, 2, 5};

        assertThat(column.ids()).startsWith(1, 0, -1, -1, -1, 1);
        assertThat(Texts.of(column, values.size())).isEqualTo(values);
        assertThat(column.sizeBytes(1, 6)).isEqualTo(Texts.column(values).sizeBytes(1, 6));
        assertThat(column.sizeBytes(positions, 0, 4))
                .isEqualTo(Texts.column(values).sizeBytes(positions, 0, 4));

        BatchBuilder gathered = new BatchBuilder(List.of(ColumnType.BYTES), 0);
        gathered.gather(new Batch(values.size(), List.of(column)), positions, 0, 4);
        assertThat(Texts.of(gathered.build().column(0), 4)).containsExactly("DE", "Tuvalu", null, "DE");
    }

    @Test
    void aMeasuredBatchHasTheSameSizes() {
        List<String> values = Arrays.asList("DE", "US", null, "Tuvalu", "", "DE");
        Column encoded = Texts.encoded(Texts.dictionary(List.of("US", "DE")), values);
        Batch batch = new Batch(6, List.of(encoded, new LongColumn(new long[6], null), Texts.column(values), encoded));
        int[] positions = {5, 3, 2, 3};

        Batch measured = batch.measured(new long[8]);

        assertThat(measured.rowSizes()).isNotNull();
        assertThat(measured.sizeBytes(1, 5)).isEqualTo(batch.sizeBytes(1, 5));
        assertThat(measured.sizeBytes(positions, 1, 4)).isEqualTo(batch.sizeBytes(positions, 1, 4));
    }

    @Test
    void tasksShareOneCopyUnlessItIsGrowing() throws IOException, ClassNotFoundException {
        Dictionary fixed = Texts.dictionary(List.of("US", "DE"));
        Dictionary growing = Dictionary.growing(100);
        Dictionary copy = copyOf(fixed);

        assertThat(copyOf(fixed)).isSameAs(copy);
        assertThat(Texts.idOf(copy, "DE")).isEqualTo(1);
        assertThat(Texts.idOf(copyOf(Texts.dictionary(List.of("DE", "US"))), "DE"))
                .isZero();
        assertThat(copyOf(growing)).isNotSameAs(copyOf(growing));
    }

    private static Dictionary copyOf(Dictionary dictionary) throws IOException, ClassNotFoundException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream output = new ObjectOutputStream(bytes)) {
            output.writeObject(dictionary);
        }
        return (Dictionary) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    }
}
