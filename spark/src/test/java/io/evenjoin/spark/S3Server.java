package io.evenjoin.spark;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileSystem;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** S3Proxy in a process of its own, with the empty bucket {@code lake}. It checks every request's signature. */
public final class S3Server implements AutoCloseable {
    public static final String KEY = "analyst";
    public static final String SECRET = "secret";

    private final String endpoint;
    private final Process server;

    public S3Server(Path scratch) throws IOException {
        // Like many S3-compatible servers, it knows none of the checksums that newer clients send unasked.
        System.setProperty("aws.requestChecksumCalculation", "when_required");
        System.setProperty("aws.responseChecksumValidation", "when_required");
        System.setProperty(
                "software.amazon.awssdk.http.service.impl", "software.amazon.awssdk.http.apache.ApacheSdkHttpService");
        try (ServerSocket free = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            endpoint = "http://127.0.0.1:" + free.getLocalPort();
        }
        Path settings = Files.writeString(scratch.resolve("s3proxy.properties"), """
                s3proxy.endpoint=%s
                s3proxy.authorization=aws-v2-or-v4
                s3proxy.identity=%s
                s3proxy.credential=%s
                s3proxy.ignore-unknown-headers=true
                jclouds.provider=transient
                """.formatted(endpoint, KEY, SECRET));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        server = new ProcessBuilder(
                        java,
                        "-Xmx512m",
                        "-jar",
                        SparkLine.BUILD_FOLDER + "/dependency/s3proxy.jar",
                        "--properties",
                        settings.toString())
                .redirectErrorStream(true)
                .start();
        BufferedReader log = server.inputReader();
        assertThat(log.lines().anyMatch(line -> line.contains("Started Server@")))
                .as("S3Proxy has started")
                .isTrue();
        new Thread(() -> log.lines().forEach(line -> {}), "drain-s3proxy").start();
        try (S3Client s3 = S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(() -> AwsBasicCredentials.create(KEY, SECRET))
                .build()) {
            s3.createBucket(request -> request.bucket("lake"));
        }
    }

    public String endpoint() {
        return endpoint;
    }

    /** The settings by which Spark reaches {@code s3a://lake}. */
    public Map<String, Object> sparkSettings() {
        return Map.of(
                "spark.hadoop.fs.s3a.endpoint", endpoint,
                "spark.hadoop.fs.s3a.endpoint.region", "us-east-1",
                "spark.hadoop.fs.s3a.path.style.access", "true",
                "spark.hadoop.fs.s3a.access.key", KEY,
                "spark.hadoop.fs.s3a.secret.key", SECRET,
                // This server ignores If-None-Match. A client that relied on it would overwrite another's commit.
                "spark.hadoop.fs.s3a.create.conditional.enabled", "false",
                "spark.hadoop.fs.s3a.input.stream.type", "classic");
    }

    /** Hadoop would give its client of this server to the next test, whose server has another port. */
    @Override
    public void close() {
        Failable.run(FileSystem::closeAll);
        server.toHandle().destroyForcibly();
        server.onExit().join();
    }
}
