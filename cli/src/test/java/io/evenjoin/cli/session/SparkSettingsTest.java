package io.evenjoin.cli.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cluster.daemon.ClosedPageFilter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SparkSettingsTest {
    private static final String SECRET = "spark.authenticate.secret";

    @Test
    void eachLocalClusterOfSparksHasASecretOfItsOwnAndClosedPages() {
        Map<String, String> first = ofLocalCluster();

        assertThat(first)
                .containsEntry("spark.authenticate", "true")
                .containsEntry("spark.ui.filters", ClosedPageFilter.class.getName());
        assertThat(first.get(SECRET)).isNotBlank().isNotEqualTo(ofLocalCluster().get(SECRET));
    }

    private static Map<String, String> ofLocalCluster() {
        return SparkSettings.defaultsFor("local-cluster[1,1,1024]").values();
    }
}
