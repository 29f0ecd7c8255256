package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.core.KnownBug;
import io.evenjoin.iceberg.catalog.Tables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IcebergInputTest {
    private Workspace work;
    private Table table;

    @BeforeEach
    void writeTable(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("FROM range(3) t(k)", "FROM range(3) t(k)");
        Files.writeString(
                work.path("catalog"),
                "uri=jdbc:sqlite:" + work.path("catalog.db") + "\nwarehouse=" + work.path("lake"));
        join(work.path("left"), "--out-table=db.clicks", "--partition=day=mon").succeeded();
        table = Tables.of(work.path("catalog"), new Configuration()).require(Tables.identifier("db.clicks"));
    }

    @Test
    @KnownBug("A10")
    void aSnapshotsPartitionOutlivesARenameOfItsColumn() {
        table.updateSchema().renameColumn("day", "load_day").commit();

        Run run = join("iceberg:db.clicks@" + table.currentSnapshot().snapshotId() + "/day=mon", "--out=" + work.out());

        assertThat(run.succeeded().get("rows").asLong()).isEqualTo(3);
    }

    @Test
    @KnownBug("A11")
    void aFolderThatWasAddedToATableIsNotPlainParquet() throws Exception {
        Path file = work.write("lake/db/clicks/day=tue/1.parquet", "FROM range(3) t(k)")
                .path("lake/db/clicks/day=tue/1.parquet");
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.toString())
                        .withPartitionPath("day=tue")
                        .withFileSizeInBytes(Files.size(file))
                        .withRecordCount(3)
                        .build())
                .commit();
        table.newDelete().deleteFile(file.toString()).commit();

        join(file.getParent(), "--out=" + work.out()).failed(2, "MISSING_INPUT", "not plain Parquet");
    }

    private Run join(Object left, String... output) {
        List<String> options = List.of("--on=k", "--master=local[2]", "--catalog=" + work.path("catalog"));
        return Run.of("join", left, work.path("right"), options, List.of(output));
    }
}
