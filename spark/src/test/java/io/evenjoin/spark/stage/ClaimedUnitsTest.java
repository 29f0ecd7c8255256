package io.evenjoin.spark.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.placement.Claim;
import io.evenjoin.core.task.ClaimableUnits;
import io.evenjoin.spark.shim.DriverCalls;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext$;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

class ClaimedUnitsTest {
    /** The first call fails only after the whole time-out, as one does that a long pause of the process has interrupted. */
    @Test
    void aClaimIsSentAgainHoweverLateItFirstFails() throws IOException {
        try (SparkSession session = SparkSession.builder()
                .master("local[1]")
                .config("spark.ui.enabled", false)
                .config("spark.log.level", "OFF")
                .getOrCreate()) {
            SparkContext spark = session.sparkContext();
            spark.env().conf().set("spark.rpc.askTimeout", "10s");
            AtomicInteger calls = new AtomicInteger();
            try (DriverCalls unused = new DriverCalls(spark, ClaimedUnits.endpointOf(0), call -> {
                        if (calls.incrementAndGet() == 1) {
                            Failable.run(() -> Thread.sleep(10_100));
                            throw new IllegalStateException("no answer");
                        }
                        return ClaimAnswer.encode(new Claim.Finish(), new ClaimableUnits(List.of(), List.of(), 1));
                    });
                    ClaimedUnits units = new ClaimedUnits(0, 0, TaskClock.of(spark), TaskContext$.MODULE$.empty())) {
                assertThat(units.hasNext()).isFalse();
                assertThat(calls).hasValueGreaterThan(1);
            }
        }
    }
}
