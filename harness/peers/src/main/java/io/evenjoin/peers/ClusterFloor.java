package io.evenjoin.peers;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.HashPartitioner;
import org.apache.spark.SparkConf;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.SerializableConfiguration;
import scala.Tuple2;

/**
 * The floor of a join on a cluster: it reads the input's bytes, shuffles as many bytes as the join did, and writes and forces as many
 * as its result has. It decodes and joins nothing. Settings arrive as {@code -Dspark.*} system properties.
 *
 * <pre>
 *   ClusterFloor CORES INPUT_GLOB SHUFFLE_BYTES RESULT_BYTES OUT...      one timed run for each OUT
 * </pre>
 */
public final class ClusterFloor {
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int PARTITIONS_PER_CORE = 4;

    private ClusterFloor() {}

    public static void main(String[] args) throws InterruptedException {
        int cores = Integer.parseInt(args[0]);
        SparkConf conf = new SparkConf()
                .setAppName("floor")
                .set("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .set("spark.shuffle.compress", "false")
                .set("spark.shuffle.checksum.enabled", "false")
                .set("spark.locality.wait", "0");
        try (JavaSparkContext spark = new JavaSparkContext(conf)) {
            while (spark.defaultParallelism() < cores) {
                Thread.sleep(50);
            }
            for (String out : List.of(args).subList(4, args.length)) {
                long startNanos = System.nanoTime();
                run(spark, cores, args[1], Long.parseLong(args[2]), Long.parseLong(args[3]), out);
                System.out.println("floor seconds: " + (System.nanoTime() - startNanos) / 1e9);
            }
        }
    }

    private static void run(JavaSparkContext spark, int cores, String input, long shuffled, long result, String out) {
        int partitions = PARTITIONS_PER_CORE * cores;
        SerializableConfiguration hadoop = new SerializableConfiguration(spark.hadoopConfiguration());
        var files = spark.binaryFiles(input, 2 * cores);
        int blockBytes = (int) (shuffled / files.getNumPartitions() / partitions);
        files.mapPartitionsToPair(ofTask -> {
                    while (ofTask.hasNext()) {
                        read(new Path(ofTask.next()._1()), hadoop.value());
                    }
                    byte[] block = noise(blockBytes);
                    return IntStream.range(0, partitions)
                            .mapToObj(partition -> new Tuple2<>(partition, block))
                            .iterator();
                })
                .partitionBy(new HashPartitioner(partitions))
                .foreachPartition(blocks -> write(
                        blocks,
                        (double) result / shuffled,
                        new Path(out, "part-" + TaskContext.get().taskAttemptId()),
                        hadoop.value()));
    }

    private static void read(Path file, Configuration hadoop) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (FSDataInputStream bytes = file.getFileSystem(hadoop).open(file)) {
            while (bytes.read(buffer) >= 0) {
                // Only the reading counts.
            }
        }
    }

    private static void write(Iterator<Tuple2<Integer, byte[]>> blocks, double ratio, Path file, Configuration hadoop)
            throws IOException {
        try (FSDataOutputStream bytes = file.getFileSystem(hadoop).create(file)) {
            while (blocks.hasNext()) {
                byte[] block = blocks.next()._2();
                for (long left = (long) (ratio * block.length); left > 0; left -= block.length) {
                    bytes.write(block, 0, (int) Math.min(left, block.length));
                }
            }
            bytes.hsync();
        }
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        new Random().nextBytes(bytes);
        return bytes;
    }
}
