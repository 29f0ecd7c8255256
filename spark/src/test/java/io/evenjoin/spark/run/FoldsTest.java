package io.evenjoin.spark.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.PackedRows;
import io.evenjoin.core.round.Stages.Finished;
import io.evenjoin.spark.rows.Frozen;
import io.evenjoin.spark.run.Outlet.Attempt;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FoldsTest {
    @Test
    void aRerunMustPassOnTheWinnersKeys() {
        TileOutcome outcome = new TileOutcome(
                0,
                Both.of(side -> new TileOutcome.Rows(5, 0, 0, 5)),
                Map.of(),
                List.of(new KeyCount(7, 5, 5)),
                0,
                PackedRows.NONE);
        List<Object> rerun = List.of(new Frozen<>(new Attempt<>(new Finished("worker", List.of(outcome)), true, 0)));

        assertThat(Folds.heldTo(Set.of(7L), rerun.iterator())).toIterable().isEqualTo(rerun);
        for (Set<Long> others : List.of(Set.<Long>of(), Set.of(7L, 8L))) {
            assertThatThrownBy(() -> Folds.heldTo(others, rerun.iterator()).next())
                    .hasMessageContaining("left other keys");
        }
    }
}
