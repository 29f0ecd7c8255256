package io.evenjoin.storage.scan;

import java.io.InputStream;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Parses footers and page headers. Parquet's own entry points allocate whatever a damaged length asks for. */
final class Thrift {
    private Thrift() {}

    /** Parses a structure, and rejects any string or list in it that claims to be longer than the available bytes. */
    static <T extends TBase<?, ?>> T read(T structure, InputStream input, long availableBytes, String what) {
        TConfiguration limits = new TConfiguration();
        limits.setMaxMessageSize((int) Math.min(availableBytes, TConfiguration.DEFAULT_MAX_MESSAGE_SIZE));
        try {
            structure.read(new TCompactProtocol(new TIOStreamTransport(limits, input), availableBytes, availableBytes));
            return structure;
        } catch (TException unparsable) {
            throw new MalformedFileException(what + " cannot be parsed", unparsable);
        }
    }
}
