package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.KnownBug;
import io.evenjoin.spark.notebook.Notebook;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotebookTest {
    @AutoClose
    private static TestSessions sessions;

    @BeforeAll
    static void start(@TempDir Path tables) {
        sessions = new TestSessions(tables);
    }

    @Test
    void explainDescribesTheUsersJoinUnderAnAggregate() {
        assertThat(explain(
                        "SELECT /*+ EVENJOIN */ a > 7, b > 5, count(*) FROM l FULL JOIN r ON l.k = r.k GROUP BY 1, 2"))
                .contains("\"left_rows\":2000,\"right_rows\":2000,");
    }

    @Test
    void explainSaysThatItCannotRunASubqueryOfTheCondition() {
        assertThatThrownBy(() -> explain("SELECT * FROM l LEFT JOIN r ON l.k = r.k AND a > (SELECT avg(a) FROM l)"))
                .hasMessageContaining("has a subquery");
    }

    @Test
    @KnownBug(value = "U6", symptom = "has a subquery")
    void explainDescribesSuchAJoinToo() {
        assertThatCode(() -> explain("SELECT * FROM l LEFT JOIN r ON l.k = r.k AND a > (SELECT avg(a) FROM l)"))
                .doesNotThrowAnyException();
    }

    @Test
    void explainOfCreateTableAsSaysWhoseWriteItIs() {
        String create = "CREATE TABLE made USING parquet AS SELECT /*+ EVENJOIN */ a, b FROM l JOIN r ON l.k = r.k";

        assertThat(TestSessions.explain(sessions.newSession(), create)).contains("EvenJoinWrite");
        assertThat(TestSessions.explain(sessions.newSession(), create.replace("parquet", "orc")))
                .containsPattern("falls back to Spark.*\\[[A-Z_]+]")
                .doesNotContain("EvenJoinWrite");
        assertThat(sessions.newSession().catalog().tableExists("made")).isFalse();
    }

    private static String explain(String query) {
        return Notebook.explain(sessions.newSession().sql(query));
    }
}
