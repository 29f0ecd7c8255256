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
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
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
    void aSnapshotsPartitionOutlivesARenameOfItsColumn() {
        table.updateSchema().renameColumn("day", "load_day").commit();

        Run run = join("iceberg:db.clicks@" + table.currentSnapshot().snapshotId() + "/day=mon", "--out=" + work.out());

        assertThat(run.succeeded().get("rows").asLong()).isEqualTo(3);
    }

    @Test
    void aColumnOfTimesIsWrittenReadAndVerified() throws Exception {
        work.write("times/1.parquet", "SELECT k, TIME '09:05:00.000001' + INTERVAL (k) HOUR t FROM range(3) r(k)");
        join(work.path("times"), "--out-table=db.times", "--select=k,t").succeeded();

        Run late = join("iceberg:db.times", "--out=" + work.out(), "--left-filter=t >= TIME '10:05:00.000001'");

        assertThat(late.succeeded().get("rows").asLong()).isEqualTo(2);
        Run.of("verify", work.out(), "iceberg:db.times", "--catalog=" + work.path("catalog"))
                .succeeded();
    }

    @Test
    void aJoinThatReplacesItsInputIsKnownAfterAnInferredTypeHasChanged() throws Exception {
        join(work.path("left"), "--out-table=db.t", "--select=k").succeeded();
        Path partners = Files.writeString(work.path("partners.csv"), "k,w\n0,1\n0,2\n");
        Object[] command = {
            "join",
            "iceberg:db.t",
            partners,
            "--on=k",
            "--select=k",
            "--out-table=db.t",
            "--overwrite",
            "--master=local[1]",
            "--catalog=" + work.path("catalog")
        };
        Run.of(command).succeeded();

        Files.writeString(partners, "k,w\n0,1\n0,2\n7,5.5\n");

        Run.of(command).failed(2, "AMBIGUOUS_RERUN", "apply it twice");
    }

    @Test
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

    @Test
    @KnownBug(value = "A11", symptom = "\"rows\": 3,")
    void norIsOneOutsideTheTablesFolder() throws Exception {
        Path file = work.path("left/1.parquet");
        table.newAppend()
                .appendFile(DataFiles.builder(table.spec())
                        .withPath(file.toString())
                        .withPartitionPath("day=tue")
                        .withFileSizeInBytes(Files.size(file))
                        .withRecordCount(3)
                        .build())
                .commit();
        table.newDelete().deleteFile(file.toString()).commit();

        Run run = join(file.getParent(), "--out=" + work.out());

        assertThat(run.exitCode()).as(run.out()).isNotZero();
    }

    @Test
    void aPartitionIsFoundByItsFieldAfterTwoColumnsHaveSwappedNames() {
        Schema schema = new Schema(
                NestedField.optional(1, "k", Types.LongType.get()),
                NestedField.optional(2, "a", Types.StringType.get()),
                NestedField.optional(3, "b", Types.StringType.get()));
        PartitionSpec spec = PartitionSpecParser.fromJson(schema, """
                {"spec-id": 0, "fields": [
                  {"name": "first", "transform": "identity", "source-id": 2},
                  {"name": "second", "transform": "identity", "source-id": 3}]}""");
        Table two = Tables.of(work.path("catalog"), new Configuration())
                .catalog()
                .createTable(Tables.identifier("db.two"), schema, spec);
        join(work.path("left"), "--out-table=db.two", "--partition=a=x", "--partition=b=y", "--select=k")
                .succeeded();
        join(
                        work.path("left"),
                        "--out-table=db.two",
                        "--partition=a=y",
                        "--partition=b=x",
                        "--left-filter=k = 0",
                        "--select=k")
                .succeeded();
        two.refresh();
        long snapshot = two.currentSnapshot().snapshotId();
        two.updateSchema().renameColumn("a", "c").commit();
        two.updateSchema().renameColumn("b", "a").commit();

        Run old = join("iceberg:db.two@" + snapshot + "/a=x", "--out=" + work.path("old"));
        assertThat(old.succeeded().get("rows").asLong()).isEqualTo(3);
        Run now = join("iceberg:db.two/a=x", "--out=" + work.out());
        assertThat(now.succeeded().get("rows").asLong()).isEqualTo(1);

        two.newAppend().commit();
        Run.of("verify", work.out(), "iceberg:db.two/a=x/c=y", "--catalog=" + work.path("catalog"))
                .succeeded();
    }

    @Test
    void aLogThatCannotBeLookedAtIsNotTakenForAbsent() throws Exception {
        Path loop = work.path("left/_delta_log");
        Files.createSymbolicLink(loop, loop);
        Run run = join(work.path("left"), "--out=" + work.out());
        assertThat(work.out()).doesNotExist();
        assertThat(run.err()).contains("_delta_log");
    }

    @Test
    void otherMetadataAboveAFolderDoesNotMakeItATable() throws Exception {
        Files.writeString(Files.createDirectory(work.path("metadata")).resolve("left.metadata.json"), "{}");
        join(work.path("left"), "--out=" + work.out()).succeeded();
    }

    private Run join(Object left, String... output) {
        List<String> options = List.of("--on=k", "--master=local[2]", "--catalog=" + work.path("catalog"));
        return Run.of("join", left, work.path("right"), options, List.of(output));
    }
}
