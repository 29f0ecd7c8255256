package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static io.evenjoin.iceberg.Warehouse.SPARK;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.write.WriteRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.io.ResolvingFileIO;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DurableMetadataTest {
    public static final class SitesOwnFileIO extends HadoopFileIO {
        private static final long serialVersionUID = 1;
    }

    @ParameterizedTest
    @ValueSource(classes = {ResolvingFileIO.class, HadoopFileIO.class, SitesOwnFileIO.class})
    void aCommitForcesAllMetadataWhicheverClientTheCatalogNames(Class<?> client, @TempDir Path folder)
            throws IOException {
        Warehouse warehouse = Warehouse.in(folder.toRealPath(), Map.of("io-impl", client.getName()));
        Path events = folder.resolve("events.jfr");

        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            warehouse.commit(
                    SPARK.range(3).join(SPARK.range(3), "id"),
                    new WriteRequest(RESULT, false, "left", "right", Map.of()),
                    JoinProgress.NONE);
            // Nothing forces the files of this commit afterwards, so its client must do so before the catalog hears of
            // them.
            warehouse.result().updateProperties().set("owner", "ads").commit();
            recording.dump(events);
        }

        List<String> forced = RecordingFile.readAllEvents(events).stream()
                .map(event -> event.getString("path"))
                .toList();
        try (Stream<Path> metadata = Files.walk(Path.of(warehouse.result().location(), "metadata"))) {
            assertThat(metadata.map(Path::toString)).hasSizeGreaterThan(3).isSubsetOf(forced);
        }
    }
}
