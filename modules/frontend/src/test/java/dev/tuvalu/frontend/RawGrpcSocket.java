package dev.tuvalu.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/** A gRPC connection that writes single HTTP/2 frames, so that a test can leave a request unfinished. */
public final class RawGrpcSocket implements Closeable {
    public static final int HEADERS = 1;
    public static final int RST_STREAM = 3;

    private static final int DATA = 0;
    private static final int SETTINGS = 4;
    private static final int END_HEADERS_FLAG = 4;
    private static final int MAX_FRAME_BYTES = 16 << 10;

    private final Socket socket;
    private final DataOutputStream output;
    private int streamId = -1;

    public RawGrpcSocket(ServerFixture fixture) throws IOException {
        socket = fixture.openSocket("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        writeFrame(SETTINGS, 0, 0, new byte[0]);
        waitForFrame(SETTINGS);
        writeFrame(SETTINGS, 1, 0, new byte[0]);
    }

    public void startCall(String method, String apiToken) throws IOException {
        var block = new ByteArrayOutputStream();
        for (String text : List.of(
                ":method POST",
                ":scheme http",
                ":path /" + method,
                "content-type application/grpc",
                "te trailers",
                "authorization Bearer " + apiToken)) {
            // A literal field without indexing: a zero byte, and then the name and the value, each after its length.
            block.write(0);
            for (String part : text.split(" ", 2)) {
                block.write(part.length());
                block.write(part.getBytes(UTF_8));
            }
        }
        streamId += 2;
        writeFrame(HEADERS, END_HEADERS_FLAG, streamId, block.toByteArray());
    }

    /** Sends the first {@code sentBytes} of the latest call's message. They must fit the flow control window. */
    public void sendPartialMessage(int declaredBytes, int sentBytes) throws IOException {
        writeFrame(
                DATA,
                0,
                streamId,
                ByteBuffer.allocate(5).putInt(1, declaredBytes).array());
        for (int offset = 0; offset < sentBytes; offset += MAX_FRAME_BYTES) {
            writeFrame(DATA, 0, streamId, new byte[Math.min(MAX_FRAME_BYTES, sentBytes - offset)]);
        }
    }

    public void waitForFrame(int expectedType) throws IOException {
        var input = new DataInputStream(socket.getInputStream());
        int lengthAndType;
        do {
            lengthAndType = input.readInt();
            input.skipNBytes(Byte.BYTES + Integer.BYTES + (lengthAndType >>> Byte.SIZE));
        } while ((byte) lengthAndType != expectedType);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void writeFrame(int type, int flags, int frameStreamId, byte[] payload) throws IOException {
        output.writeInt(payload.length << Byte.SIZE | type);
        output.writeByte(flags);
        output.writeInt(frameStreamId);
        output.write(payload);
        output.flush();
    }
}
