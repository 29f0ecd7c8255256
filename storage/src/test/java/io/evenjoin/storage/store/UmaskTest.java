package io.evenjoin.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.storage.commit.StagingFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.permission.FsPermission;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only another process can have another umask. */
class UmaskTest {
    @Test
    void theProcesssUmaskHoldsUnlessTheSiteHasSetOneEvenIfThatIsHadoopsDefault(@TempDir Path folder) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        ProcessBuilder writer = new ProcessBuilder(
                "sh", "-c", "umask 077 && exec \"$@\"", "sh", java, Writer.class.getName(), folder.toString());
        writer.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = writer.redirectErrorStream(true).start();
        byte[] output = process.getInputStream().readAllBytes();

        assertThat(process.waitFor())
                .as(new String(output, StandardCharsets.UTF_8))
                .isZero();
        assertThat(Files.getPosixFilePermissions(folder.resolve("unset")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Files.getPosixFilePermissions(folder.resolve("set")))
                .isEqualTo(PosixFilePermissions.fromString("rw-r--r--"));
    }

    /** Creates its files as a task does. */
    static final class Writer {
        private Writer() {}

        public static void main(String[] arguments) throws IOException {
            URI root = Path.of(arguments[0]).toUri();
            Configuration hadoop = new Configuration();
            StagingFolder.of(root, ".", "job", new Configuration(hadoop)).create("unset").stream()
                    .close();
            hadoop.set(FsPermission.UMASK_LABEL, "022");
            StagingFolder.of(root, ".", "job", hadoop).create("set").stream().close();
        }
    }
}
