package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static io.evenjoin.iceberg.Warehouse.records;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Committed;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Test;

/** What holds for a commit to one partition of a table. */
abstract class PartitionCommitContract extends TableCommitContract {
    private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

    @Test
    void aPartitionIsReplacedAloneAndARepeatDoesNoWork() {
        Committed first = fill("1", "full", false, JoinProgress.NONE);
        fill(NULL, "inner", false, JoinProgress.NONE);

        Committed repeat = fill("01", "full", false, JoinProgress.NONE);
        assertThat(repeat.alreadyThere()).isTrue();
        assertThat(repeat.manifest().files()).hasSameSizeAs(first.manifest().files());
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> fill("1", "inner", false, JoinProgress.NONE));
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> create("inner"));
        assertThat(rowsByDay()).isEqualTo(Map.of("1", FULL_ROWS, "null", INNER_ROWS));

        fill("1", "inner", true, JoinProgress.NONE);
        fill(NULL, "full", true, JoinProgress.NONE);
        assertThat(rowsByDay()).isEqualTo(Map.of("1", INNER_ROWS, "null", FULL_ROWS));
        assertThat(warehouse.result().snapshots()).hasSize(4);
        assertThat(warehouse.read(RESULT + "/day=1").collectAsList())
                .containsExactlyInAnyOrderElementsOf(join("inner").collectAsList());
    }

    @Test
    void jobsForOtherPartitionsMayCreateTheTableAndCommitMeanwhile() {
        fill("1", "full", false, at("commit: checked", () -> fill("2", "inner", false, JoinProgress.NONE)));
        fill("2", "full", true, at("commit: checked", () -> fill("3", "inner", false, JoinProgress.NONE)));

        assertThat(rowsByDay()).isEqualTo(Map.of("1", FULL_ROWS, "2", FULL_ROWS, "3", INNER_ROWS));
    }

    @Test
    void theLoserOfAPartitionDeletesOnlyItsOwnFiles() {
        fill("1", "full", false, JoinProgress.NONE);
        for (String step : List.of("commit", "commit: checked")) {
            JoinProgress winner = at(step, () -> fill("2", "inner", true, JoinProgress.NONE));
            assertFails(ErrorCode.OUTPUT_EXISTS, () -> fill("2", "full", true, winner));

            assertThat(rowsByDay()).isEqualTo(Map.of("1", FULL_ROWS, "2", INNER_ROWS));
        }
    }

    @Test
    void aPartitionThatAnotherProgramHasChangedIsNoLongerTheResult() {
        fill("1", "full", false, JoinProgress.NONE);
        Runnable delete = () -> warehouse
                .result()
                .newDelete()
                .deleteFromRowFilter(Expressions.equal("day", 1))
                .commit();
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> fill("1", "inner", true, at("commit", delete)));

        assertThat(fill("1", "full", false, JoinProgress.NONE).alreadyThere()).isFalse();
        assertThat(rowsByDay()).isEqualTo(Map.of("1", FULL_ROWS));
    }

    @Test
    void aTableThatAnotherJobCreatesWithOtherColumnsMakesTheJobLose() {
        Dataset<Row> swapped = join("inner").selectExpr("x", "a", "b", "y");
        JoinProgress winner = at("commit", () -> fill("2", swapped, "inner", false, JoinProgress.NONE));
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> fill("1", "full", false, winner));

        assertThat(rowsByDay()).isEqualTo(Map.of("2", INNER_ROWS));
    }

    @Test
    void aResultThatDoesNotFitTheTableIsRefused() {
        fill("1", "full", false, JoinProgress.NONE);
        for (String columns : List.of("a,x,b", "a,x,b,y,1 AS z", "a,int(x) AS x,b,y", "x,a,b,y")) {
            Dataset<Row> others = join("inner").selectExpr(columns.split(",", -1));
            assertFails(ErrorCode.BAD_OPTION, () -> fill("2", others, "inner", true, JoinProgress.NONE));
        }
        warehouse.result().updateSpec().addField(Expressions.bucket("x", 4)).commit();
        assertFails(ErrorCode.BAD_OPTION, () -> fill("2", "inner", true, JoinProgress.NONE));
    }

    @Test
    void aFileFromBeforeTheTableWasPartitionedIsNeverDropped() {
        Dataset<Row> days = join("full").withColumn("day", expr("int(x % 3)"));
        warehouse.commit(days, new WriteRequest(RESULT, false, "left", "right", Map.of()), JoinProgress.NONE);
        warehouse.result().updateSpec().addField("day").commit();

        assertFails(ErrorCode.BAD_OPTION, () -> fill("1", "inner", true, JoinProgress.NONE));
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void thePartitionColumnMayBeAnywhereInTheTable() {
        fill("1", "full", false, JoinProgress.NONE);
        warehouse
                .result()
                .updateSchema()
                .moveFirst("day")
                .addColumn("z", Types.IntegerType.get())
                .commit();
        fill("2", join("inner").withColumn("z", expr("7")), "inner", false, JoinProgress.NONE);

        assertThat(records(IcebergGenerics.read(warehouse.result())
                        .where(Expressions.and(Expressions.equal("z", 7), Expressions.equal("day", 2)))))
                .hasSize(INNER_ROWS);
    }

    Committed fill(String day, String how, boolean overwrite, JoinProgress progress) {
        return fill(day, join(how), how, overwrite, progress);
    }

    private Committed fill(String day, Dataset<Row> joined, String how, boolean overwrite, JoinProgress progress) {
        return warehouse.commit(
                joined.withColumn("day", expr("int(" + (day.equals(NULL) ? "NULL" : day) + ")")),
                new WriteRequest(RESULT + "/day=" + day, overwrite, "left", "right", Map.of("how", how)),
                progress);
    }

    Map<String, Integer> rowsByDay() {
        return records(IcebergGenerics.read(warehouse.result())).stream()
                .collect(Collectors.toMap(row -> String.valueOf(row.getField("day")), row -> 1, Integer::sum));
    }
}
