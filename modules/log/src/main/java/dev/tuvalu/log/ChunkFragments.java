package dev.tuvalu.log;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;

/** Splits a checkpoint's chunks into ledger entries. The layout is specified in {@code log.proto}. */
public final class ChunkFragments {
    /** Small enough that one fragment does not delay the log appends behind it on a storage node. */
    static final int MAX_PAYLOAD_BYTES = 2 << 20;

    private static final ByteString NOT_LAST = ByteString.copyFrom(new byte[] {0});
    private static final ByteString LAST = ByteString.copyFrom(new byte[] {1});

    private ChunkFragments() {}

    static List<ByteString> splitChunk(ByteString chunk) {
        List<ByteString> fragments = new ArrayList<>();
        int start = 0;
        for (; chunk.size() - start > MAX_PAYLOAD_BYTES; start += MAX_PAYLOAD_BYTES) {
            fragments.add(NOT_LAST.concat(chunk.substring(start, start + MAX_PAYLOAD_BYTES)));
        }
        fragments.add(LAST.concat(chunk.substring(start)));
        return fragments;
    }

    public static boolean isLast(ByteString fragment) {
        return fragment.startsWith(LAST);
    }

    public static ByteString getPayload(ByteString fragment) {
        return fragment.substring(1);
    }
}
