package io.evenjoin.spark.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.error.ErrorCode;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.SparkException;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
    @Test
    void resubmitsAStageAfterAMachinesFailureOnlyWhileTasksFinish() {
        RetryPolicy.ForStage retries = new RetryPolicy.ForStage("join 1", Duration.ofHours(1), System.nanoTime());
        Exception timeOut = new SparkException("given up", new SocketTimeoutException());

        assertThat(retries.shouldResubmit(timeOut, 1)).isTrue();
        assertThat(retries.shouldResubmit(timeOut, 1)).isFalse();
        assertThat(retries.shouldResubmit(new SparkException("given up", new ArithmeticException()), 2))
                .isFalse();
    }

    @Test
    void andLikewiseAfterItHasLostShuffleBlocksFourTimes() {
        RetryPolicy.ForStage retries = new RetryPolicy.ForStage("join 1", Duration.ofHours(1), System.nanoTime());
        Exception givenUp = new SparkException(
                "Job aborted due to stage failure: ResultStage 6 (submitJob at TaskResults.java:56) has failed the maximum"
                        + " allowable number of times: 4. Most recent failure reason:\n"
                        + "org.apache.spark.shuffle.FetchFailedException\n");

        assertThat(retries.shouldResubmit(givenUp, 1)).isTrue();
        assertThat(retries.shouldResubmit(givenUp, 1)).isFalse();
    }

    @Test
    void aJoinThatHasWorkedLongWaitsLongerForItsInput() {
        Duration minute = Duration.ofMinutes(1);

        assertThat(RetryPolicy.afterWorking(minute, Duration.ZERO)).isEqualTo(minute);
        assertThat(RetryPolicy.afterWorking(minute, Duration.ofMinutes(3))).hasMinutes(4);
        assertThat(RetryPolicy.afterWorking(minute, Duration.ofHours(1))).hasMinutes(11);
    }

    @Test
    void waitsForErasureCodedInputAsForReplicatedInput() {
        Exception unreachable = new SparkException(
                "given up",
                new IOException("2 missing blocks, the stripe is: AlignedStripe(Offset=0, length=1048576)"));

        assertThat(JobFailures.ofReading("hdfs://lake/left/1", unreachable).code())
                .isEqualTo(ErrorCode.TOO_FEW_MACHINES);
        assertThat(new RetryPolicy.ForStage("join 1", Duration.ofHours(1), System.nanoTime())
                        .shouldResubmit(unreachable, 0))
                .isTrue();
    }

    @Test
    void resubmitsAStageWithUnreachableInputUntilTheTimeout() {
        Exception unreachable = new SparkException("given up", new BlockMissingException("/left/1", "no copy", 0));

        assertThat(new RetryPolicy.ForStage("join 1", Duration.ofHours(1), System.nanoTime())
                        .shouldResubmit(unreachable, 0))
                .isTrue();
        assertThat(new RetryPolicy.ForStage("join 1", Duration.ZERO, System.nanoTime()).shouldResubmit(unreachable, 0))
                .isFalse();
    }
}
