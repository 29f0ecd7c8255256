package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.iceberg.RestServer.Reply;
import io.evenjoin.iceberg.catalog.ReservedTable;
import io.evenjoin.iceberg.catalog.Tables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.Failable;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.SupportsNamespaces;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits to a REST catalog over HTTP, where Iceberg's client turns statuses into exceptions and repeats requests. */
class HttpCatalogTest extends PartitionCommitContract {
    @TempDir
    private Path ofServer;

    private Warehouse behind;
    private RestServer server;

    @Override
    Map<String, String> store() {
        behind = Warehouse.in(ofServer, Map.of());
        ((SupportsNamespaces) behind.catalog()).createNamespace(Namespace.of("ads"));
        server = Failable.<RestServer, IOException>get(() -> new RestServer(behind.catalog()));
        return Map.of("catalog-impl", RESTCatalog.class.getName(), "uri", server.uri());
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 409, 500, 504})
    void aCommitThatSucceededCountsOnceWhateverItsReply(int status) {
        create("inner");
        server.onNextCommit(commit -> commit.get().status() == 200 ? failure(status) : failure(418));

        run("full", true, JoinProgress.NONE);

        assertThat(rows()).isEqualTo(FULL_ROWS);
        assertThat(warehouse.result().snapshots()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 504})
    void aLateCommitFindsItsFilesAndARerunFindsIt(int status) {
        AtomicReference<Supplier<Reply>> inFlight = new AtomicReference<>();
        server.onNextCommit(commit -> {
            inFlight.set(commit);
            return failure(status);
        });
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> create("full"));

        assertThat(inFlight.get().get().status()).isEqualTo(200);

        assertThat(create("full").alreadyThere()).isTrue();
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void aLostCommitChangesNothingAndIsRefusedAfterTheRerun() {
        create("inner");
        AtomicReference<Supplier<Reply>> lost = new AtomicReference<>();
        server.onNextCommit(commit -> {
            lost.set(commit);
            return Reply.NONE;
        });
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> run("full", true, JoinProgress.NONE));
        assertThat(rows()).isEqualTo(INNER_ROWS);

        run("full", true, JoinProgress.NONE);

        assertThat(lost.get().get().status()).isEqualTo(409);
        assertThat(rows()).isEqualTo(FULL_ROWS);
    }

    @Test
    void aRefusedCommitIsSentAgain() {
        create("inner");
        server.onNextCommit(commit -> failure(409));

        run("full", true, JoinProgress.NONE);

        assertThat(rows()).isEqualTo(FULL_ROWS);
        assertThat(warehouse.result().snapshots()).hasSize(2);
    }

    @Test
    void aColumnThatIsDroppedJustBeforeTheCommitMakesTheJobLose() {
        create("inner");
        dropAColumnBeforeTheNextCommit();

        assertFails(ErrorCode.OUTPUT_EXISTS, () -> run("full", true, JoinProgress.NONE));

        assertThat(rows()).isEqualTo(INNER_ROWS);
        assertThat(warehouse.result().schema().findField("x")).isNull();
    }

    @Test
    void aColumnThatIsDroppedJustBeforeAPartitionsCommitMakesTheJobLose() {
        fill("1", "inner", false, JoinProgress.NONE);
        dropAColumnBeforeTheNextCommit();

        assertFails(ErrorCode.OUTPUT_EXISTS, () -> fill("2", "full", false, JoinProgress.NONE));

        assertThat(rowsByDay()).isEqualTo(Map.of("1", INNER_ROWS));
    }

    @Test
    void anOverwriteWithTheSameColumnsAddsNoSchema() {
        create("inner");
        run("full", true, JoinProgress.NONE);

        assertThat(warehouse.result().schemas()).hasSize(1);
    }

    @Test
    void withoutStagedCreatesAFailedJobLeavesATableThatCountsAsAbsent() {
        server.refuseStagedCreates();
        server.onNextCommit(commit -> Reply.NONE);
        assertFails(ErrorCode.COMMIT_UNKNOWN, () -> create("inner"));
        assertFails(ErrorCode.MISSING_INPUT, () -> warehouse.read(RESULT));

        assertThat(create("full").alreadyThere()).isFalse();

        assertThat(rows()).isEqualTo(FULL_ROWS);
        assertThat(warehouse.result().snapshots()).hasSize(1);
        assertThat(warehouse.result().properties()).doesNotContainKey(ReservedTable.PROPERTY);
        assertThat(create("full").alreadyThere()).isTrue();
        assertFails(ErrorCode.OUTPUT_EXISTS, () -> create("inner"));
    }

    @Test
    void withoutStagedCreatesOneOfTwoConcurrentCreatesWins() {
        server.refuseStagedCreates();

        assertFails(ErrorCode.OUTPUT_EXISTS, () -> run("full", false, at("commit: checked", () -> create("inner"))));

        assertThat(rows()).isEqualTo(INNER_ROWS);
    }

    @Test
    void withoutStagedCreatesAPartitionMakesItsTable() {
        server.refuseStagedCreates();

        fill("1", "inner", false, at("commit", () -> fill("2", "full", false, JoinProgress.NONE)));

        assertThat(rowsByDay()).isEqualTo(Map.of("1", INNER_ROWS, "2", FULL_ROWS));
    }

    private void dropAColumnBeforeTheNextCommit() {
        server.onNextCommit(commit -> {
            behind.tables()
                    .require(Tables.identifier(RESULT))
                    .updateSchema()
                    .deleteColumn("x")
                    .commit();
            return commit.get();
        });
    }

    private static Reply failure(int status) {
        return status == 0 ? Reply.NONE : Reply.error(status, "RuntimeException");
    }
}
