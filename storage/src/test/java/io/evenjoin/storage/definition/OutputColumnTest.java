package io.evenjoin.storage.definition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutputColumnTest {
    @Test
    void suffixesAClashingNameUntilItIsFree() {
        JoinDefinition definition = JoinDefinition.of("l", "r", Map.of("how", "full", "left-on", "k", "right-on", "k"));

        assertThat(OutputColumn.of(definition, List.of("k", "v"), List.of("K", "v", "v_right", "w")))
                .extracting(OutputColumn::name)
                .containsExactly("k", "v", "K_right", "v_right_right", "v_right", "w");
    }

    @Test
    void aRawStringMayEndInABackslash() {
        assertThat(ColumnNames.splitSelection("replace(a, r'\\', '/') AS b, 'c' AS d"))
                .containsExactly("replace(a, r'\\', '/') AS b", "'c' AS d");
    }

    @Test
    void oddNamesSurviveTheManifest() {
        List<String> names = List.of("plain", "a.b c", "a,b", "`", " padded ", "", "$1\\");
        assertThat(ColumnNames.split(ColumnNames.join(names))).isEqualTo(names);
    }
}
