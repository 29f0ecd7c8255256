package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.statement.RepeatableRows;
import io.evenjoin.storage.commit.WorkId;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumedWorkTest {
    @Test
    void theSameFilesUnderAnotherPartitionValueAreOtherWork(@TempDir Path folder) {
        try (TestSessions sessions = new TestSessions(folder)) {
            SparkSession spark = sessions.newSession();
            String add = "ALTER TABLE days ADD PARTITION (day = %d) LOCATION '" + folder.resolve("r") + "'";
            spark.sql("CREATE TABLE days (k LONG, day INT) USING parquet PARTITIONED BY (day) LOCATION '" + folder
                    + "/days'");
            spark.sql(add.formatted(1));
            WorkId first = idOfJoin(spark);
            assertThat(idOfJoin(spark)).isEqualTo(first);

            spark.sql("ALTER TABLE days DROP PARTITION (day = 1)");
            spark.sql(add.formatted(2));

            assertThat(idOfJoin(spark)).isNotEqualTo(first);
        }
    }

    private static WorkId idOfJoin(SparkSession spark) {
        return RepeatableRows.idOf(
                        spark,
                        spark.sql("SELECT * FROM days JOIN r USING (k)")
                                .queryExecution()
                                .optimizedPlan(),
                        List.of(),
                        why -> {})
                .orElseThrow();
    }
}
