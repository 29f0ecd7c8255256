package io.evenjoin.cluster.shim;

import io.evenjoin.cluster.layout.AtomicFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.master.LeaderElectable;
import org.apache.spark.deploy.master.LeaderElectionAgent;
import org.apache.spark.deploy.master.MonarchyLeaderAgent;
import org.apache.spark.deploy.master.PersistenceEngine;
import org.apache.spark.deploy.master.StandaloneRecoveryModeFactory;
import org.apache.spark.serializer.Serializer;
import org.slf4j.LoggerFactory;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * A recovery mode with which a single master remembers its applications and workers across a power
 * loss. Spark's FILESYSTEM and ROCKSDB modes do not fsync, and a master that has forgotten a
 * running application kills its executors and never starts others.
 */
public final class DurableRecovery extends StandaloneRecoveryModeFactory {
    private static final String SUFFIX = ".bin";

    private final Path folder;
    private final Serializer serializer;

    public DurableRecovery(SparkConf conf, Serializer serializer) {
        super(conf, serializer);
        this.folder = Path.of(conf.get("spark.deploy.recoveryDirectory"));
        this.serializer = serializer;
    }

    @Override
    public LeaderElectionAgent createLeaderElectionAgent(LeaderElectable master) {
        return new MonarchyLeaderAgent(master);
    }

    @Override
    public PersistenceEngine createPersistenceEngine() {
        return new SyncedFiles();
    }

    private final class SyncedFiles extends PersistenceEngine {
        @Override
        public void persist(String name, Object value) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            serializer
                    .newInstance()
                    .serializeStream(bytes)
                    .writeObject(value, ClassTag.Any())
                    .close();
            try {
                AtomicFiles.write(folder.resolve(name + SUFFIX), bytes.toByteArray());
            } catch (IOException failure) {
                LoggerFactory.getLogger(DurableRecovery.class).warn("A restart will forget {}", name, failure);
            }
        }

        @Override
        public void unpersist(String name) {
            FileUtils.deleteQuietly(folder.resolve(name + SUFFIX).toFile());
        }

        /** Reads in order of file name, which for applications is the order of submission. */
        @Override
        public <T> Seq<T> read(String prefix, ClassTag<T> type) {
            List<T> values = new ArrayList<>();
            try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
                for (Path file : files.sorted().toList()) {
                    String name = file.getFileName().toString();
                    if (name.startsWith(prefix) && name.endsWith(SUFFIX)) {
                        values.add(
                                serializer.newInstance().deserialize(ByteBuffer.wrap(Files.readAllBytes(file)), type));
                    }
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
            return CollectionConverters.asScala(values).toSeq();
        }
    }
}
