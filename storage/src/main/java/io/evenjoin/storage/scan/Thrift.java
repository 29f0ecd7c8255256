package io.evenjoin.storage.scan;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.format.FileMetaData;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TConfiguration;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;
import shaded.parquet.org.apache.thrift.transport.TTransportException;

/** Parses footers and page headers. Parquet's own entry points allocate whatever a damaged length asks for. */
final class Thrift {
    private Thrift() {}

    static FileMetaData readFooter(byte[] stored) {
        return readInFooter(new FileMetaData(), stored, 0, stored.length);
    }

    static <T extends TBase<?, ?>> T readInFooter(T structure, byte[] footer, int from, int to) {
        return read(
                structure,
                ByteBufferInputStream.wrap(ByteBuffer.wrap(footer, from, to - from)),
                to - from,
                "its footer");
    }

    /** Parses a structure, and rejects any string or list in it that claims to be longer than the available bytes. */
    static <T extends TBase<?, ?>> T read(T structure, InputStream input, long availableBytes, String what) {
        TConfiguration limits = new TConfiguration();
        limits.setMaxMessageSize((int) Math.min(availableBytes, TConfiguration.DEFAULT_MAX_MESSAGE_SIZE));
        try {
            structure.read(new TCompactProtocol(new TIOStreamTransport(limits, input), availableBytes, availableBytes) {
                /** Most of a structure is read byte by byte, and Thrift would copy each to an array first. */
                @Override
                public byte readByte() throws TException {
                    return next(input);
                }
            });
            return structure;
        } catch (TException unparsable) {
            throw new MalformedFileException(what + " cannot be parsed", unparsable);
        }
    }

    private static byte next(InputStream input) throws TTransportException {
        try {
            int next = input.read();
            if (next < 0) {
                throw new EOFException();
            }
            return (byte) next;
        } catch (IOException failure) {
            throw new TTransportException(failure);
        }
    }
}
