package io.evenjoin.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import org.apache.spark.util.ChildFirstURLClassLoader;
import org.junit.jupiter.api.Test;

class JavaSerializedTest {
    @Test
    void findsClassesInTheJarsThatTheApplicationHasAdded() throws IOException {
        JavaSerialized<Object> partition = new JavaSerialized<>(new JavaSerialized<>("a split"));
        URL jar = JavaSerialized.class.getProtectionDomain().getCodeSource().getLocation();
        Thread task = Thread.currentThread();
        ClassLoader before = task.getContextClassLoader();
        try (URLClassLoader added = new ChildFirstURLClassLoader(new URL[] {jar}, before)) {
            task.setContextClassLoader(added);

            assertThat(partition.deserialize().getClass().getClassLoader()).isSameAs(added);
        } finally {
            task.setContextClassLoader(before);
        }
    }
}
