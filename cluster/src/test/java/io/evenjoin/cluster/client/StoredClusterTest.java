package io.evenjoin.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cluster.layout.AtomicFiles;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.LocalCluster;
import io.evenjoin.cluster.layout.Node;
import io.evenjoin.cluster.layout.Role;
import io.evenjoin.cluster.layout.WorkerSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The descriptions in a cluster's folder, in the form that earlier releases wrote. */
class StoredClusterTest {
    @TempDir
    private Path folder;

    @Test
    void aLocalCluster() throws IOException {
        String json = """
                {"subnet": "127.33.124", "coordinators": 1, "workers": 2,
                 "workerSize": {"cores": 1, "heapMebibytes": 1024}, "firstPort": 7000, "copies": 2}
                """;
        Path file = Files.writeString(folder.resolve("cluster.json"), json);

        LocalCluster cluster = LocalCluster.in(folder).orElseThrow();
        cluster.saveIn(folder);

        assertThat(cluster).isEqualTo(new LocalCluster("127.33.124", 1, 2, new WorkerSize(1, 1024), 7000, 2));
        assertThat(file).content().isEqualToIgnoringWhitespace(json);
    }

    @ParameterizedTest
    @CsvSource({"null,", "\"/c/secret\", /c/secret"})
    void aNode(String stored, String secretFile) throws IOException {
        String json = """
                {"role": "WORKER", "host": "127.33.124.4",
                 "cluster": {"coordinators": ["127.33.124.1"], "firstPort": 7000, "copies": 2, "secretFile": %s}}
                """.formatted(stored);
        Path file = Files.writeString(folder.resolve("node.json"), json);

        Node node = ClusterFolder.open(folder).client();
        AtomicFiles.writeJson(file, node);

        assertThat(node)
                .isEqualTo(new Node(
                        Role.WORKER, "127.33.124.4", new Cluster(List.of("127.33.124.1"), 7000, 2, secretFile)));
        assertThat(file).content().isEqualToIgnoringWhitespace(json);
    }
}
