package io.evenjoin.storage.tableformat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.util.List;

/** A client of a store on which a file is whole and durable once it is closed. Tasks get a copy of it. */
public interface ObjectStore extends Serializable {
    OutputStream create(String location) throws IOException;

    boolean exists(String location) throws IOException;

    void delete(String location) throws IOException;

    /** The names of a folder's files. Empty if the client cannot list. */
    List<String> list(String folder) throws IOException;
}
