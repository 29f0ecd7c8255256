package io.evenjoin.cli.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class KubernetesTest {
    private final SparkSettings bare = SparkSettings.defaultsFor("k8s://https://127.0.0.1:6443");

    @Test
    void anImageIsRequired() {
        assertThatThrownBy(() -> Kubernetes.applyTo(bare)).hasMessageContaining("no image");
    }

    @Test
    void podsAuthenticateUnlessTheUserSaysOtherwise() {
        SparkSettings settings = bare.with(Map.of("spark.kubernetes.container.image", "evenjoin"));
        SparkSettings open = settings.with(Map.of("spark.authenticate", "false"));

        assertThat(Kubernetes.applyTo(settings).values()).containsEntry("spark.authenticate", "true");
        assertThat(Kubernetes.applyTo(open).values()).containsEntry("spark.authenticate", "false");
    }
}
