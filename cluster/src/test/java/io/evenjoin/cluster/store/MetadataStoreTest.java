package io.evenjoin.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataStoreTest {
    private MetadataStore store;
    private Path names;

    @BeforeEach
    void layOut(@TempDir Path root) throws IOException {
        store = new MetadataStore(new NodeFolder(root));
        names = Files.createDirectories(StoreDirectory.NAMES.in(store.folder()));
        Files.writeString(names.resolve("VERSION"), "clusterID=one");
    }

    @Test
    void onlyATornCheckpointIsSetAside() throws IOException {
        checkpoint("fsimage_1", "old names", "old names");
        checkpoint("fsimage_2", "new names", "");

        store.setAsideTornCheckpoints(message -> {});

        assertThat(names.resolve("fsimage_1")).hasContent("old names");
        assertThat(names.resolve("fsimage_2")).doesNotExist();
        assertThat(store.folder().store().resolve("torn-fsimage_2")).exists();
    }

    @Test
    void theNumberOfCoordinatorsCannotChange() throws IOException {
        store.checkUsableBy(new Cluster(List.of("a", "b", "c"), 7000, 3, null));

        assertThatThrownBy(() -> store.checkUsableBy(new Cluster(List.of("a"), 7000, 3, null)))
                .hasMessageContaining("3 coordinators, not 1");
    }

    /** A link to itself fails every look, as a bad disk does. */
    @Test
    void aReplicaThatCannotBeReadIsNeitherEmptyNorWithoutAPromise() throws IOException {
        Path journal = StoreDirectory.JOURNAL.in(store.folder());
        Files.createDirectories(journal.getParent());
        Files.createSymbolicLink(journal, journal);

        assertThatThrownBy(() -> StoreDirectory.JOURNAL.list(store.folder())).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> StoreDirectory.JOURNAL.promise(journal)).isInstanceOf(IOException.class);
    }

    private void checkpoint(String name, String written, String onDisk) throws IOException {
        Files.writeString(names.resolve(name), onDisk);
        Files.writeString(names.resolve(name + ".md5"), DigestUtils.md5Hex(written) + " *" + name + "\n");
    }
}
