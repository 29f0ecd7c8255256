package io.evenjoin.storage.parquet;

import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random schemas and pieces, under limits so small that every unit of the writer fills up many times. */
class RoundTripTest {
    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 120 / Integer.getInteger("oneCaseIn", 1)));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void readersSeeTheRowsThatThePiecesStandFor(int seed, @TempDir Path folder) throws Exception {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        SampleResult sample = SampleResult.random(random);
        new ReadBack(sample, folder, sample.write(folder, randomLimits(random))).assertExact();
    }

    private static WriterLimits randomLimits(Random random) {
        int stageBytes = 1 << random.nextInt(11, 20);
        int pageBytes = 1 << random.nextInt(7, 14);
        int groupRows = 1 << random.nextInt(8, 15);
        return new WriterLimits(
                stageBytes, pageBytes, 2 * pageBytes, 4 * stageBytes, groupRows, 4 * groupRows, 1 << 18);
    }
}
