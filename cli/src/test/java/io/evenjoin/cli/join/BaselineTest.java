package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.cli.Workspace;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.storage.definition.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** An overwrite replaces only what its output held when it was submitted. Its inner join has 2 rows, and a full one 7. */
class BaselineTest {
    @AutoClose
    private static Session session;

    private Workspace work;

    @BeforeAll
    static void startSpark() {
        session = new Session(SparkSettings.defaultsFor("local[2]"));
    }

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).tables("SELECT i k FROM range(5) t(i)", "SELECT i + 3 k FROM range(4) t(i)");
        String properties = "uri=jdbc:sqlite:" + folder.resolve("catalog.db") + "\nwarehouse=" + folder.resolve("lake");
        String catalog = Files.writeString(folder.resolve("catalog.properties"), properties)
                .toString();
        session.hadoop().set(IcebergCatalog.SETTING, catalog);
        session.spark().conf().set(IcebergCatalog.SETTING, catalog);
    }

    @Test
    void aJobThatIsPreparedAgainForAnotherApplicationLoses() throws Exception {
        JobOptions first = overwrite(left(), "--out=" + work.out());
        first.prepare(session);
        commit(left(), "--how=full --out=" + work.out());

        assertLoses(first.prepare(session), JoinProgress.NONE);
        assertThat(work.rows()).hasSize(7);
    }

    @Test
    void aJobThatStartsOverOnATouchedInputLoses() throws Exception {
        AtomicBoolean overtaken = new AtomicBoolean();

        assertLoses(overwrite(left(), "--out=" + work.out()).prepare(session), (stage, done) -> {
            if (stage.equals("route 1") && !overtaken.getAndSet(true)) {
                commit(left(), "--how=full --out=" + work.out());
                assertThat(work.path("left/1.parquet").toFile().setLastModified(1))
                        .isTrue();
            }
        });
        assertThat(work.rows()).hasSize(7);
    }

    @Test
    void aJobSucceedsWithTheResultOfItsTwin() throws Exception {
        JoinJob first = overwrite(left(), "--out=" + work.out()).prepare(session);
        commit(left(), "--out=" + work.out());

        assertThat(first.run(JoinProgress.NONE).committed().alreadyThere()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"iceberg:db.t, --out-table=db.t", "iceberg:db.t/day=1, --out-table=db.t --partition=day=1"})
    void aJobThatReplacesItsOwnTableKeepsWhatCameAfterItsSnapshot(String table, String out) throws Exception {
        commit(left(), "--how=left " + out);

        JoinJob job = overwrite(table, "--how=semi " + out).prepare(session, location -> {
            InputTable opened = InputTable.open(session.hadoop(), location);
            if (location.location().equals(table)) {
                commit(left(), "--how=full " + out);
            }
            return opened;
        });

        assertLoses(job, JoinProgress.NONE);
        assertThat(rowsOf(table)).isEqualTo(7);
        commit(table, "--how=semi " + out);
        assertThat(rowsOf(table)).isEqualTo(2);
    }

    private long rowsOf(String table) throws IOException {
        return InputTable.open(session.hadoop(), new InputTable.Source(table, ReadOptions.NONE))
                .read(session.spark())
                .count();
    }

    private static void assertLoses(JoinJob job, JoinProgress progress) {
        assertThatThrownBy(() -> job.runToTheEnd(progress)).hasMessageContaining("[OUTPUT_EXISTS]");
    }

    private void commit(String left, String options) {
        Failable.run(() -> overwrite(left, options).prepare(session).run(JoinProgress.NONE));
    }

    private JobOptions overwrite(String left, String options) {
        String line = "%s %s --on=k --overwrite %s".formatted(left, work.path("right"), options);
        return CommandLine.populateCommand(new JobOptions(), line.split(" ", -1));
    }

    private String left() {
        return work.path("left").toString();
    }
}
