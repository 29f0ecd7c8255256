package io.evenjoin.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.core.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block outlives the loss of any minority of the workers only if it has more copies than that. */
class CopiesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aSmallClusterKeepsMoreCopiesThanAMinorityHas(int workers) {
        assertThat(LocalCluster.copiesFor(workers))
                .isGreaterThan(largestMinority(workers))
                .isLessThanOrEqualTo(workers);
    }

    @Test
    @KnownBug("S15")
    void aLargerOneDoesToo() {
        assertThat(LocalCluster.copiesFor(9)).isGreaterThan(largestMinority(9));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aCommitWaitsForThatManyAndNeverForAMinority(int workers) {
        assertThat(keeping(LocalCluster.copiesFor(workers)).copiesAtCommit(workers))
                .isGreaterThan(largestMinority(workers))
                .isLessThanOrEqualTo(workers - largestMinority(workers));
    }

    @Test
    void aLargeClusterWaitsForTwoCopiesUnlessItKeepsEnough() {
        assertThat(keeping(3).copiesAtCommit(400)).isEqualTo(2);
        assertThat(keeping(6).copiesAtCommit(11)).isEqualTo(6);
    }

    private static Cluster keeping(int copies) {
        return new Cluster(List.of("a"), Cluster.DEFAULT_FIRST_PORT, copies, null);
    }

    private static int largestMinority(int workers) {
        return (workers - 1) / 2;
    }
}
