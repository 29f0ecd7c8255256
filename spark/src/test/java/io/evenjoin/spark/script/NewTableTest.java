package io.evenjoin.spark.script;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewTableTest {
    /** A link to itself gives an error that is not "no such file", as a failing disk does. */
    @Test
    void aFolderThatCannotBeReachedIsNotTakenForOneWithoutPartitions(@TempDir Path folder) throws IOException {
        try (SparkSession spark = SparkSession.builder()
                .master("local")
                .config("spark.log.level", "OFF")
                .config("spark.sql.warehouse.dir", folder + "/warehouse")
                .getOrCreate()) {
            Path disk = Files.createDirectory(folder.resolve("disk"));
            var session = spark.sql("CREATE TABLE t (a INT, day INT) USING parquet PARTITIONED BY (day) LOCATION '%s/t'"
                            .formatted(disk))
                    .queryExecution()
                    .sparkSession();
            Files.move(disk, folder.resolve("away"));
            Files.createSymbolicLink(disk, disk);

            assertThatThrownBy(() -> NewTable$.MODULE$.findPartitions(session, new TableIdentifier("t")))
                    .isInstanceOf(IOException.class);
            Files.delete(disk);
        }
    }
}
