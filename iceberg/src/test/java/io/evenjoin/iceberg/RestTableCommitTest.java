package io.evenjoin.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RestTableCommitTest extends TableFaultContract {
    @Override
    Map<String, String> store() {
        return Map.of("catalog-impl", FaultyCatalog.Rest.class.getName());
    }

    /** Shows that the contract's late swaps do arrive here, where a JDBC catalog refuses them all. */
    @ParameterizedTest
    @EnumSource(names = {"PROPERTY", "ROLLBACK"})
    void theCatalogAcceptsASwapAfterOtherChanges(Change change) {
        assertThat(arrives(overwriteDelayedPast(change))).isTrue();
    }

    @Test
    void theCatalogRefusesASwapAfterAChangeOfColumns() {
        assertThat(arrives(overwriteDelayedPast(Change.COLUMN))).isFalse();
    }
}
