package io.evenjoin.spark.tableformat;

import io.evenjoin.spark.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A format's commits on S3. */
abstract class S3Contract extends CommitContract {
    private S3Server s3;

    Map<String, Object> settings(S3Server server) {
        return server.sparkSettings();
    }

    @BeforeAll
    void start(@TempDir Path scratch) throws IOException {
        s3 = new S3Server(scratch);
        lake = new Lake(format(), "s3a://lake/warehouse", settings(s3));
    }

    @Test
    void anInputWithDeletedRowsIsReadThroughTheTablesClient() {
        lake.table("input")
                .prepare("CREATE TABLE $t $using TBLPROPERTIES (%s) AS SELECT a, array(text) AS list FROM l"
                        .formatted(format().deletionVectors()))
                .prepare("DELETE FROM $t WHERE a % 3 = 0")
                .assertReadDirectly(true, "SELECT a, list FROM $t t JOIN r ON t.a = r.b");
    }

    @AfterAll
    void stopS3() {
        s3.close();
    }
}
