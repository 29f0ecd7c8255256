package io.evenjoin.harness.bench;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** An S3 server on this machine, in a process of its own. Each folder under its root is a bucket. */
final class S3Proxy implements AutoCloseable {
    private final String endpoint;
    private final Process server;

    S3Proxy(Shell shell, Path root) throws IOException, InterruptedException {
        shell.require(
                List.of("mvn", "-B", "-q", "-f", Peers.PROJECT + "/pom.xml", "-Dpeer=s3", "dependency:copy@s3proxy"));
        try (ServerSocket free = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            endpoint = "http://127.0.0.1:" + free.getLocalPort();
        }
        Path settings = Files.writeString(root.resolve("s3proxy.properties"), """
                s3proxy.endpoint=%s
                s3proxy.authorization=none
                s3proxy.ignore-unknown-headers=true
                jclouds.provider=filesystem-nio2
                jclouds.identity=any
                jclouds.credential=any
                jclouds.filesystem.basedir=%s
                """.formatted(endpoint, root));
        Path jar = Peers.PROJECT.resolve("target/s3/s3proxy.jar");
        // Hadoop's client retries until the server answers.
        server = new ProcessBuilder(Shell.JAVA, "-jar", jar.toString(), "--properties", settings.toString())
                .redirectErrorStream(true)
                .redirectOutput(root.resolve("s3proxy.log").toFile())
                .start();
    }

    /** Spark's settings, which become system properties; the last three are those of Amazon's client. */
    Map<String, String> settings() {
        return Map.of(
                "spark.hadoop.fs.s3a.endpoint", endpoint,
                "spark.hadoop.fs.s3a.endpoint.region", "us-east-1",
                "spark.hadoop.fs.s3a.path.style.access", "true",
                "spark.hadoop.fs.s3a.aws.credentials.provider",
                        "org.apache.hadoop.fs.s3a.AnonymousAWSCredentialsProvider",
                "spark.hadoop.fs.s3a.create.conditional.enabled", "false",
                "spark.hadoop.fs.s3a.input.stream.type", "classic",
                "spark.hadoop.fs.s3a.committer.name", "magic",
                "aws.requestChecksumCalculation", "when_required",
                "aws.responseChecksumValidation", "when_required",
                "software.amazon.awssdk.http.service.impl", "software.amazon.awssdk.http.apache.ApacheSdkHttpService");
    }

    @Override
    public void close() {
        server.destroyForcibly().onExit().join();
    }
}
