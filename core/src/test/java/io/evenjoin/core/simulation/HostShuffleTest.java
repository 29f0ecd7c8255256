package io.evenjoin.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.round.Stages.Source;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.task.Task;
import org.junit.jupiter.api.Test;

/** Counts the blocks and bytes of large shuffles. The script benchmarks/driver measures their heap and time. */
class HostShuffleTest {
    private static final long TASK_MEMORY = 2L << 30;
    private static final double BYTES = 5e12;
    private static final SimulatedDriver WRITE = new SimulatedDriver(40, 1, 32, BYTES, false).run();

    @Test
    void aPartitionHasAboutOneBlockForEachHost() {
        long partitions = (long) WRITE.counts.routes().buckets()
                + WRITE.counts.routes().hotRoutes().size();
        long localBlocks = WRITE.sources.stream()
                .mapToLong(source -> source.fetch().blocks())
                .sum();

        assertThat(WRITE.blocks - localBlocks).isBetween(39 * partitions, 44 * partitions);
        assertThat(WRITE.blocksPerCore()).isLessThan(1000);
        assertThat(WRITE.reportBytes).isLessThan(100_000_000);
    }

    @Test
    void smallExecutorsHaveNoMoreBlocksThanLargeOnes() {
        assertThat(new SimulatedDriver(40, 8, 4, BYTES, false).run().blocks).isEqualTo(WRITE.blocks);
    }

    @Test
    void mappersAndBucketsFitInMemory() {
        assertThat(WRITE.sources).allMatch(source -> source.fetch().bytes() <= 0.75 * TASK_MEMORY);
        assertThat(BYTES / WRITE.counts.routes().buckets()).isLessThan(0.25 * TASK_MEMORY);
    }

    @Test
    void aBucketCanStillBeFetchedInParts() {
        Fetch whole = WRITE.counts.buckets().whole(7);

        var parts = WRITE.counts.buckets().parts(7, new Volume(1, 1));

        assertThat(parts).hasSizeGreaterThanOrEqualTo(40);
        assertThat(parts.stream().mapToLong(Fetch::rows).sum()).isEqualTo(whole.rows());
    }

    @Test
    void noSpanHidesManyLargeBlocksFromSpark() {
        assertThat(WRITE.tasks.stream()
                        .flatMap(task -> task.units().stream())
                        .flatMap(unit -> unit.fetch().spans().stream())
                        .map(WRITE.counts::blocks)
                        .mapToLong(blocks -> blocks.stream()
                                .filter(block -> block.stats().bytes() > 10 << 20)
                                .count())
                        .max())
                .hasValue(2);
    }

    @Test
    void aPlanWithAFixedOrderDoesNotDependOnWhereMappersRan() {
        SimulatedDriver first = new SimulatedDriver(40, 1, 32, BYTES, true).run();
        SimulatedDriver second = new SimulatedDriver(40, 1, 32, BYTES, true);
        second.scanWorker = mapper -> "0@host" + mapper / 7 % 31;
        second.run();

        assertThat(first.blocksPerCore()).isLessThan(1000);
        assertThat(second.sources.stream().map(Source::fetch).toList())
                .isEqualTo(first.sources.stream().map(Source::fetch).toList());
        assertThat(second.tasks.stream().map(Task::units).toList())
                .isEqualTo(first.tasks.stream().map(Task::units).toList());
    }

    @Test
    void aJobWithFewBlocksHasOnePass() {
        SimulatedDriver driver = new SimulatedDriver(16, 1, 16, 1.6e12, false).run();

        assertThat(driver.sources).isEmpty();
        assertThat(driver.counts.mapperInputs()).allMatch(mapper -> mapper.bytes() <= TASK_MEMORY / 2);
        assertThat(driver.counts.buckets().parts(7, new Volume(1, 1)).stream()
                        .mapToLong(Fetch::rows)
                        .sum())
                .isEqualTo(driver.counts.buckets().whole(7).rows());
    }
}
