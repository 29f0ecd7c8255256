package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FencedDeleteTest {
    @TempDir
    private Path root;

    private Store store;

    /** A store whose root does not exist yet. */
    Store newStore() throws IOException {
        Configuration hadoop = new Configuration(false);
        return Store.at(root.resolve(UUID.randomUUID().toString()).toUri(), () -> hadoop);
    }

    @BeforeEach
    void makeTable() throws IOException {
        store = newStore();
        store.makeRoot();
        write("old");
    }

    @Test
    void onlyChecksTheLockIfThereIsNoRoot() throws IOException {
        Store missing = newStore();
        AtomicBoolean isChecked = new AtomicBoolean();

        FencedDelete.run(missing, "table", "line", () -> isChecked.set(true));

        assertThat(isChecked).isTrue();
        assertThat(missing.exists("")).isFalse();
    }

    @Test
    void leavesNothingBehind() throws IOException {
        FencedDelete.run(store, "table", "line", () -> {});
        FencedDelete.run(store, "table", "line", () -> {});

        assertThat(store.list("").orElseThrow()).isEmpty();
    }

    /** The pause comes after the check has found the lock held. */
    @Test
    void anAttemptThatWakesDeletesNothingThatItsSuccessorHasMade() throws IOException {
        AtomicBoolean isLost = new AtomicBoolean();

        assertThatThrownBy(() -> FencedDelete.run(store, "table", "line", () -> {
                    if (isLost.getAndSet(true)) {
                        throw new IOException("lost");
                    }
                    FencedDelete.run(store, "table", "line", () -> {});
                    write("new");
                }))
                .hasMessage("lost");

        assertThat(store.names()).containsExactly("table");
        assertThat(store.list("table").orElseThrow()).map(Store.Entry::name).containsExactly("new");
    }

    @Test
    void norDoesItFenceItsSuccessor() throws IOException {
        FencedDelete.run(
                store,
                "table",
                "line",
                () -> assertThatThrownBy(() -> FencedDelete.run(store, "table", "line", () -> {
                            throw new IOException("lost");
                        }))
                        .hasMessage("lost"));

        assertThat(store.list("").orElseThrow()).isEmpty();
    }

    private void write(String file) throws IOException {
        store.makeFolder("table");
        store.create("table/" + file).close();
    }
}
