package io.evenjoin.storage.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.storage.store.ReplicaCheck;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.key.KeyProvider;
import org.apache.hadoop.crypto.key.KeyProviderFactory;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An overwrite never deletes an encryption zone. */
@Tag("slow")
class EncryptionZoneTest {
    private static final String OLD = "out/day=1/old.parquet";

    @AutoClose
    private static MiniDFSCluster cluster;

    private static Configuration hadoop;

    private final CommitFixture fixture =
            new CommitFixture(hadoop, new Path(cluster.getURI() + "/" + UUID.randomUUID()));

    @BeforeAll
    static void startHdfs(@TempDir File scratch) throws Exception {
        hadoop = new Configuration();
        hadoop.setInt(ReplicaCheck.SETTING, 1);
        hadoop.set(KeyProviderFactory.KEY_PROVIDER_PATH, "jceks://file" + scratch + "/keys.jks");
        KeyProvider keys = KeyProviderFactory.getProviders(hadoop).get(0);
        keys.createKey("key", new KeyProvider.Options(hadoop));
        keys.flush();
        cluster = new MiniDFSCluster.Builder(hadoop, new File(scratch, "hdfs")).build();
        cluster.waitActive();
    }

    /** @param zones from the outside in */
    @ParameterizedTest
    @CsvSource({"false, out", "false, out/day=1", "false, . out", "true, out/day=1", "true, out out/day=1"})
    void oneThatWouldIsRefused(boolean inPlace, String zones) throws IOException {
        Path innermost = makeZones(zones);

        assertThatThrownBy(() -> overwrite(inPlace))
                .hasMessageContainingAll("[BAD_OPTION]", innermost + " is the root of an encryption zone");

        assertThat(cluster.getFileSystem()
                        .getEZForPath(new Path(fixture.root(), OLD))
                        .getPath())
                .isEqualTo(innermost.toUri().getPath());
        assertThat(filesOfTheDay()).extracting(file -> file.getPath().getName()).containsExactly("old.parquet");
    }

    @ParameterizedTest
    @CsvSource({"false, .", "true, .", "true, out"})
    void oneInsideAZoneIsEncrypted(boolean inPlace, String zones) throws IOException {
        makeZones(zones);

        overwrite(inPlace);

        assertThat(filesOfTheDay())
                .singleElement()
                .matches(file -> file.isEncrypted() && !file.getPath().getName().equals("old.parquet"));
    }

    private Path makeZones(String zones) throws IOException {
        Path zone = null;
        for (String name : zones.split(" ", -1)) {
            zone = new Path(fixture.root(), name);
            fixture.files().mkdirs(zone);
            cluster.getFileSystem().createEncryptionZone(zone, "key");
        }
        fixture.put(OLD, "old");
        return zone;
    }

    private FileStatus[] filesOfTheDay() throws IOException {
        return fixture.files().listStatus(new Path(fixture.out(), "day=1"));
    }

    private void overwrite(boolean inPlace) throws IOException {
        WriteProtectionTest.commit(
                inPlace
                        ? InPlaceOutput.of(
                                hadoop,
                                fixture.out().toString(),
                                new Statement(files -> List.of("day=1"), folders -> Optional.empty(), Optional.empty()))
                        : fixture.output().asInSpark());
    }
}
