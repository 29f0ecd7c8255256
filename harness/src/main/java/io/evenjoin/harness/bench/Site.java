package io.evenjoin.harness.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Where the engines run, and what each must be told to get there.
 *
 * @param storeUrl a folder that all workers reach, unless the local disk will do
 */
record Site(Optional<String> storeUrl, List<String> evenJoinOptions, List<String> sparkJvmOptions) {
    static final List<String> LOCAL_SPARK = List.of("-Dspark.master=local[*]");

    static Site of(BenchOptions options, Shell shell, Scratch scratch) throws IOException, InterruptedException {
        if (options.cluster.isPresent()) {
            return ofCluster(options.cluster.get(), shell, scratch);
        }
        return options.master
                .map(url -> new Site(options.store, List.of("--master", url), List.of("-Dspark.master=" + url)))
                .orElseGet(() -> new Site(options.store, List.of(), LOCAL_SPARK));
    }

    private static Site ofCluster(Path folder, Shell shell, Scratch scratch) throws IOException, InterruptedException {
        JsonNode status = shell.json(List.of(Shell.EVENJOIN, "cluster", "status", "--json", "--cluster=" + folder));
        List<String> spark =
                new ArrayList<>(List.of("-Dspark.master=" + status.get("master").asText()));
        Path nodeFile = folder.resolve("node.json");
        JsonNode node = new ObjectMapper()
                .readTree((Files.exists(nodeFile) ? nodeFile : folder.resolve("coordinator-0/node.json")).toFile());
        spark.add("-Dspark.driver.host=" + node.get("host").asText());
        JsonNode secretFile = node.at("/cluster/secretFile");
        if (secretFile.isTextual()) {
            // In a file of the private scratch folder, since anyone can read a command line.
            spark.add(
                    "@" + Files.writeString(scratch.root().resolve("secured"), secured(Path.of(secretFile.asText()))));
        }
        return new Site(Optional.of(status.get("hdfs").asText() + "/bench"), List.of("--cluster=" + folder), spark);
    }

    private static String secured(Path secretFile) throws IOException {
        return """
                -Dspark.authenticate=true
                "-Dspark.authenticate.secret=%s"
                -Dspark.network.crypto.enabled=true
                -Dspark.network.crypto.cipher=AES/GCM/NoPadding
                -Dspark.network.crypto.authEngineVersion=2
                """.formatted(Files.readString(secretFile).strip());
    }
}
