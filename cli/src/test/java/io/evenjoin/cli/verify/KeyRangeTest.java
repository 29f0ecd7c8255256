package io.evenjoin.cli.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Workspace;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRangeTest {
    private static final String RIGHT =
            "SELECT nullif(i % 50 + 20, 60)::BIGINT k, 'k' || i % 2 t, i r FROM range(100) t(i)";

    private Workspace work;

    @BeforeEach
    void writeTables(@TempDir Path folder) throws Exception {
        work = new Workspace(folder)
                .tables("SELECT nullif(i % 40, 7)::INTEGER k, 'k' || i % 2 t, i l FROM range(100) t(i)", RIGHT);
    }

    @Test
    void theRangesCoverTheResultAndAWrongRowIsInOneOfThem() throws Exception {
        work.join("--on=k,t", "--how=full").succeeded();

        List<Long> rows = IntStream.rangeClosed(1, 3)
                .mapToObj(range -> work.verify("--key-range=" + range + "/3")
                        .succeeded()
                        .path("rows")
                        .asLong())
                .toList();
        assertThat(rows).allMatch(each -> each > 0);
        assertThat(rows.stream().mapToLong(each -> each).sum())
                .isEqualTo(work.rows().size());
        assertThat(work.verify("--key-range=2/3", "--on-workers", "--master=local[2]")
                        .succeeded()
                        .path("rows")
                        .asLong())
                .isEqualTo(rows.get(1));

        work.write("right/1.parquet", "SELECT k, t, if(r = 45, -1, r) r FROM (" + RIGHT + ")");
        assertThat(IntStream.rangeClosed(1, 3)
                        .mapToObj(range -> work.verify("--key-range=" + range + "/3")
                                .json()
                                .path("status")
                                .asText()))
                .containsExactlyInAnyOrder("verified", "verified", "mismatch");
    }

    @Test
    void refusesARangeThatItCannotSelect() {
        work.join("--on=k", "--how=full", "--select=left.k, r").succeeded();

        work.verify("--key-range=1/2").failed(2, "BAD_OPTION", "right.k");
        work.verify("--key-range=3/2").failed(2, "BAD_OPTION", "3/2");
    }
}
