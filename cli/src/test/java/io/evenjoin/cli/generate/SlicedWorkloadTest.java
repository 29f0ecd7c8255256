package io.evenjoin.cli.generate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.session.AuxiliaryJobs;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.reference.generate.SlicedWorkload;
import io.evenjoin.reference.generate.Workload;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SlicedWorkloadTest {
    private static final BigDecimal SCALE = new BigDecimal("0.002");
    private static final long RIGHT_ROWS = 1001;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @MethodSource("io.evenjoin.cli.generate.WorkloadsTest#names")
    void slicesAddUpToTheWhole(String name) throws Exception {
        long rightRows = Math.min(RIGHT_ROWS, Workload.named(name).rows(SCALE).left());
        Run.of("generate", name, "--scale", SCALE, "--right-rows", rightRows, "--out", folder.resolve("whole"))
                .succeeded();
        Workload workload = Workload.named(name).withRightRows(rightRows);
        try (Session session = new Session(SparkSettings.defaultsFor("local[3]"))) {
            new SlicedWorkload(workload, SCALE, 1, workload.rows(SCALE))
                    .write(session.spark(), new AuxiliaryJobs(session), folder + "/sliced");
        }

        try (DuckDb duckDb = new DuckDb(folder)) {
            assertThat(fingerprint(duckDb, "sliced/left")).isEqualTo(fingerprint(duckDb, "whole/left"));
            assertThat(fingerprint(duckDb, "sliced/right"))
                    .isEqualTo(fingerprint(duckDb, "whole/right"))
                    .startsWith(Long.toString(rightRows));
        }
        assertThat(folder.resolve("sliced").toFile().list()).containsExactlyInAnyOrder("left", "right");
    }

    @Test
    void aScaleMayHaveBillionsOfRows() throws Exception {
        assertThat(Workload.named("nightly").rows(new BigDecimal("2000")))
                .isEqualTo(new Workload.Rows(40_000_000_000L, 12_000_000_000L));
    }

    @Test
    void theRightTableCannotOutgrowTheLeft() {
        Run.of("generate", "uniform", "--scale", SCALE, "--right-rows", 40_001, "--out", folder)
                .failed(2, "BAD_OPTION", "40000");
    }

    private List<String> fingerprint(DuckDb duckDb, String table) throws SQLException {
        String files = DuckDb.literal(folder.resolve(table) + "/*.parquet");
        return duckDb.query("SELECT count(*), sum((md5_number(t::VARCHAR) >> 64)::UBIGINT) FROM read_parquet(" + files
                        + ") t")
                .get(0);
    }
}
