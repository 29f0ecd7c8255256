package io.evenjoin.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.NodeFolder;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.cluster.layout.WorkerSize;
import io.evenjoin.core.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFolderTest {
    @TempDir
    private Path folder;

    @Test
    void aLocalClusterCountsTheWorkersThatItsNameNodeHasNeverHeardOf() throws IOException {
        LocalCluster seven = new LocalCluster("127.9.9", 1, 7, new WorkerSize(1, 1024), 7000, 4);
        seven.saveIn(folder);
        Path worker = folder.resolve("worker-0");
        AtomicFiles.writeJson(
                new NodeFolder(worker).description(), seven.nodes(folder).get("worker-0"));

        assertThat(ClusterFolder.open(folder).copiesAtCommit(hearing(4, 0))).isEqualTo(4);
        assertThat(ClusterFolder.open(worker).copiesAtCommit(hearing(4, 0))).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"7, 0, 4", "4, 3, 4", "3, 2, 3", "2, 1, 2", "2, 5, 2", "400, 0, 2"})
    void separateMachinesAreCountedByTheNameNode(int heard, int silent, int copies) throws IOException {
        Node client = new Node(Role.CLIENT, "laptop", new Cluster(List.of("a"), 7000, 4, null));
        AtomicFiles.writeJson(new NodeFolder(folder).description(), client);

        assertThat(ClusterFolder.open(folder).copiesAtCommit(hearing(heard, silent)))
                .isEqualTo(copies);
    }

    @Test
    @KnownBug("K7a")
    void separateMachinesStillCountAfterTheNameNodeHasRestarted() throws IOException {
        Node client = new Node(Role.CLIENT, "laptop", new Cluster(List.of("a"), 7000, 4, null));
        AtomicFiles.writeJson(new NodeFolder(folder).description(), client);
        int before = ClusterFolder.open(folder).copiesAtCommit(hearing(4, 3));

        assertThat(ClusterFolder.open(folder).copiesAtCommit(hearing(4, 0))).isEqualTo(before);
    }

    private static NameNode hearing(int dataNodes, int silent) {
        return new NameNode("a", dataNodes, silent, true, false);
    }
}
