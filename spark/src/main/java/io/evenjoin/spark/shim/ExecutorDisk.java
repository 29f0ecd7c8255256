package io.evenjoin.spark.shim;

import io.evenjoin.core.join.SpillFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.serializer.SerializerManager;

/**
 * Spill files in Spark's local folders, encrypted with Spark's own key if {@code spark.io.encryption.enabled} is set.
 * Neither the folders nor the key are public. For use in one task.
 */
public final class ExecutorDisk implements SpillFile.Disk {
    private static final int IV_BYTES = 16;

    private final SerializerManager serializers = SparkEnv.get().serializerManager();
    private final TaskMetrics metrics = TaskContext.get().taskMetrics();

    @Override
    public File newFile() {
        return LocalDisks.newFile();
    }

    @Override
    public void spilled(long plainBytes, long storedBytes) {
        metrics.incMemoryBytesSpilled(plainBytes);
        metrics.incDiskBytesSpilled(storedBytes);
    }

    @Override
    public byte[] encrypt(byte[] plain) throws IOException {
        if (!serializers.encryptionEnabled()) {
            return plain;
        }
        ByteArrayOutputStream stored = new ByteArrayOutputStream(IV_BYTES + plain.length);
        try (OutputStream output = serializers.wrapForEncryption(stored)) {
            output.write(plain);
        }
        return stored.toByteArray();
    }

    @Override
    public byte[] decrypt(byte[] stored) throws IOException {
        if (!serializers.encryptionEnabled()) {
            return stored;
        }
        try (InputStream input = serializers.wrapForEncryption(new ByteArrayInputStream(stored))) {
            return input.readAllBytes();
        }
    }
}
