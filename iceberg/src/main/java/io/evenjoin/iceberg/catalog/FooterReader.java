package io.evenjoin.iceberg.catalog;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.SeekableInputStream;

/** Reads the footers of a table's Parquet files, many at once, since each mostly waits for the store. */
public final class FooterReader {
    private static final int THREADS = 32;

    private FooterReader() {}

    public static <F, R> List<R> map(
            List<F> files, Function<F, InputFile> open, BiFunction<F, ParquetMetadata, R> use) {
        ExecutorService readers = Executors.newFixedThreadPool(THREADS, DaemonThreads.named("evenjoin-footers"));
        try {
            List<CompletableFuture<R>> results = files.stream()
                    .map(file -> CompletableFuture.supplyAsync(() -> use.apply(file, read(open.apply(file))), readers))
                    .toList();
            return results.stream().map(CompletableFuture::join).toList();
        } finally {
            readers.shutdownNow();
        }
    }

    public static ParquetMetadata read(InputFile file) {
        ParquetReadOptions options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build();
        try (ParquetFileReader reader = ParquetFileReader.open(new ParquetInput(file), options)) {
            return reader.getFooter();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record ParquetInput(InputFile file) implements org.apache.parquet.io.InputFile {
        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public SeekableInputStream newStream() {
            var stream = file.newStream();
            return new DelegatingSeekableInputStream(stream) {
                @Override
                public long getPos() throws IOException {
                    return stream.getPos();
                }

                @Override
                public void seek(long position) throws IOException {
                    stream.seek(position);
                }
            };
        }

        @Override
        public String toString() {
            return file.location();
        }
    }
}
