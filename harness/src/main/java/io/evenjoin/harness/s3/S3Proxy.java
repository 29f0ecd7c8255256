package io.evenjoin.harness.s3;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** An S3 server on this machine, in a process of its own. It has the bucket {@code out}, in memory. */
public final class S3Proxy implements AutoCloseable {
    private static final Pattern PARQUET_KEY = Pattern.compile("<Key>([^<]*\\.parquet)</Key>");

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final String endpoint;
    private final Process server;

    /** @param jars the folder that {@code mvn -Dpeer=s3 dependency:copy@s3proxy} fills in {@code harness/peers} */
    public S3Proxy(Path jars, Path root, InetAddress address) throws IOException, InterruptedException {
        try (ServerSocket free = new ServerSocket(0, 0, address)) {
            endpoint = "http://" + address.getHostAddress() + ":" + free.getLocalPort();
        }
        Path settings = Files.writeString(root.resolve("s3proxy.properties"), """
                s3proxy.endpoint=%s
                s3proxy.authorization=none
                s3proxy.ignore-unknown-headers=true
                jclouds.provider=transient
                jclouds.identity=any
                jclouds.credential=any
                """.formatted(endpoint));
        String java = System.getProperty("java.home") + "/bin/java";
        server = new ProcessBuilder(java, "-jar", jars + "/s3proxy.jar", "--properties", settings.toString())
                .redirectErrorStream(true)
                .start();
        BufferedReader log = server.inputReader();
        if (log.lines().noneMatch(line -> line.contains("Started Server@"))) {
            throw new IOException("S3Proxy did not start");
        }
        new Thread(() -> log.lines().forEach(line -> {})).start();
        send("PUT", "", BodyHandlers.discarding());
    }

    /** The keys of the Parquet files that begin with the prefix, up to 1,000. */
    public List<String> list(String prefix) throws IOException, InterruptedException {
        return PARQUET_KEY
                .matcher(send("GET", "?prefix=" + prefix, BodyHandlers.ofString())
                        .body())
                .results()
                .map(key -> key.group(1))
                .toList();
    }

    public InputStream open(String key) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = send("GET", "/" + key, BodyHandlers.ofByteArray());
        if (response.statusCode() != 200) {
            throw new IOException(key + " has the status " + response.statusCode());
        }
        return new ByteArrayInputStream(response.body());
    }

    /** Copies the bucket's Parquet files into a folder. */
    public void download(Path folder) throws IOException, InterruptedException {
        for (String key : list("")) {
            Path file = folder.resolve(key);
            Files.createDirectories(file.getParent());
            send("GET", "/" + key, BodyHandlers.ofFile(file));
        }
    }

    /** Spark's settings, which become system properties; the last three are those of Amazon's client. */
    public Map<String, String> settings() {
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

    private <T> HttpResponse<T> send(String method, String path, BodyHandler<T> body)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(endpoint + "/out" + path))
                .method(method, BodyPublishers.noBody())
                .build();
        return client.send(request, body);
    }
}
