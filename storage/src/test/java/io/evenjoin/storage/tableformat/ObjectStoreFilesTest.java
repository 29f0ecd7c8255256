package io.evenjoin.storage.tableformat;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectStoreFilesTest {
    private final Set<String> objects = ConcurrentHashMap.newKeySet();

    @ParameterizedTest
    @ValueSource(strings = {"list", "delete"})
    void aJobNeedsNoRightBeyondPuttingAndGetting(String refused) throws IOException {
        DataFolder data = folder(name -> "s3://lake/data/" + name, refused);
        JobFiles job = data.begin("job");
        List<DataFile> winners = write(job, 3);
        assertThat(data.isReachable("job")).isTrue();

        job.keepOnly(winners);

        assertThat(winners)
                .map(job::location)
                .allMatch(objects::contains)
                .allMatch(file -> file.startsWith("s3://lake/data/job/"));
    }

    @Test
    void hashedPrefixesAreKeptAndAllOfThemAreTidied() throws IOException {
        JobFiles job = folder(name -> "s3://lake/" + name.hashCode() + "/" + name, "nothing")
                .begin("job");
        List<DataFile> winners = write(job, 400).subList(0, 200);

        job.keepOnly(winners);

        assertThat(objects)
                .containsExactlyInAnyOrderElementsOf(
                        winners.stream().map(job::location).toList());
        assertThat(objects.stream().map(file -> file.split("/", -1)[3]).distinct())
                .hasSizeGreaterThan(50);
    }

    private DataFolder folder(UnaryOperator<String> locations, String refused) {
        return new DataFolder(locations, new Configuration(), new Bucket(objects, refused));
    }

    private static List<DataFile> write(JobFiles job, int attempts) throws IOException {
        List<DataFile> files = new ArrayList<>();
        for (int attempt = 0; attempt < attempts; attempt++) {
            NewFile file =
                    job.staging().filesOf(FileKind.PLAIN, "task-" + attempt).create();
            file.stream().close();
            files.add(new DataFile(file.name(), 1, 1));
        }
        return files;
    }

    private record Bucket(Set<String> objects, String refused) implements ObjectStore {
        @Override
        public OutputStream create(String location) {
            objects.add(location);
            return OutputStream.nullOutputStream();
        }

        /** S3 tells only those who may list that an object is absent. */
        @Override
        public boolean exists(String location) throws IOException {
            if (!objects.contains(location)) {
                require("list");
            }
            return objects.contains(location);
        }

        @Override
        public void delete(String location) throws IOException {
            require("delete");
            objects.remove(location);
        }

        @Override
        public List<String> list(String folder) throws IOException {
            require("list");
            return objects.stream()
                    .filter(file -> file.startsWith(folder + "/"))
                    .map(DataFile::baseName)
                    .toList();
        }

        private void require(String right) throws AccessDeniedException {
            if (right.equals(refused)) {
                throw new AccessDeniedException(right);
            }
        }
    }
}
