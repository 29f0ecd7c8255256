package io.evenjoin.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.aws.AwsClientFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Commits to tables on S3Proxy, which checks every request's signature. */
@Tag("slow")
class S3TableCommitTest extends TableFaultContract {
    private static final String ENDPOINT = "http://127.0.0.1:15790";
    private static final Map<String, String> CLIENT = Map.of(
            "s3.endpoint", ENDPOINT,
            "s3.path-style-access", "true",
            "s3.access-key-id", "analyst",
            "s3.secret-access-key", "secret",
            "client.region", "us-east-1");

    private static Process server;

    @BeforeAll
    static void startServer(@TempDir Path folder) throws IOException {
        // Like many S3-compatible servers, it knows none of the checksums that newer clients send unasked.
        System.setProperty("aws.requestChecksumCalculation", "when_required");
        System.setProperty("aws.responseChecksumValidation", "when_required");
        Path settings = Files.writeString(folder.resolve("s3proxy.properties"), """
                s3proxy.endpoint=%s
                s3proxy.authorization=aws-v2-or-v4
                s3proxy.identity=analyst
                s3proxy.credential=secret
                s3proxy.ignore-unknown-headers=true
                jclouds.provider=transient
                """.formatted(ENDPOINT));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        server = new ProcessBuilder(
                        java, "-Xmx512m", "-jar", "target/dependency/s3proxy.jar", "--properties", settings.toString())
                .redirectErrorStream(true)
                .start();
        BufferedReader log = server.inputReader();
        assertThat(log.lines().anyMatch(line -> line.contains("Started Server@")))
                .as("S3Proxy has started")
                .isTrue();
        new Thread(() -> log.lines().forEach(line -> {}), "drain-s3proxy").start();
        try (S3Client s3 = AwsClientFactories.from(CLIENT).s3()) {
            s3.createBucket(request -> request.bucket("lake"));
        }
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        server.toHandle().destroyForcibly();
        server.waitFor();
    }

    @Override
    Map<String, String> store() {
        Map<String, String> store = new HashMap<>(CLIENT);
        store.put("warehouse", "s3://lake/" + UUID.randomUUID());
        return store;
    }
}
