package io.evenjoin.storage.parquet;

import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random schemas and output batches, under limits so small that buffers, pages, row groups and files fill many times.
 */
class RoundTripTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 120 / Integer.getInteger("oneCaseIn", 1)));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void readersSeeTheRowsThatTheOutputBatchesRepresent(int seed, @TempDir Path folder) throws Exception {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        SampleResult sample = SampleResult.random(random);
        ResultLayout layout = seed % 3 == 0 ? sample.layout().with(FileOptions.DEFAULT.savingBytes()) : sample.layout();
        new ReadBack(sample, folder, sample.write(folder, layout, randomLimits(random))).assertExact();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void alsoIfColumnsOfTheTwoSidesAreEqualForAWhile(int seed, @TempDir Path folder) throws Exception {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        SampleResult sample = SampleResult.randomWithEqualColumns(random);
        ResultLayout layout = seed % 4 == 0 ? sample.layout().withVersion1Encodings() : sample.layout();
        new ReadBack(sample, folder, sample.write(folder, layout, randomLimits(random))).assertExact();
    }

    private static WriterLimits randomLimits(Random random) {
        int bufferBytes = 1 << random.nextInt(11, 20);
        int pageBytes = 1 << random.nextInt(7, 14);
        int groupRows = 1 << random.nextInt(8, 15);
        return new WriterLimits(
                bufferBytes, pageBytes, 2 * pageBytes, 4 * bufferBytes, groupRows, 4 * groupRows, 1 << 18);
    }
}
