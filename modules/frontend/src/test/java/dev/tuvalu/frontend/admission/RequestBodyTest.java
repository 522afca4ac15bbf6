package dev.tuvalu.frontend.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestBodyTest {
    private static final int MAX_BUFFERED_BYTES = 1000;

    @Test
    void keepsInterleavedAndDetachedBodiesIntactWithMoreBodiesThanBuffers() {
        var random = new Random(1);
        var buffers = new RequestBody.Buffers();
        var bodies = new RequestBody[2 * RequestBody.Buffers.MAX_COUNT];
        Arrays.setAll(bodies, _ -> new RequestBody(buffers, MAX_BUFFERED_BYTES));
        var expectedBytes = new ByteString[bodies.length];
        Arrays.fill(expectedBytes, ByteString.EMPTY);
        var detachedBodies = new ArrayList<ByteString>();
        var expectedBodies = new ArrayList<ByteString>();

        for (int step = 0; step < 2000; step++) {
            int index = random.nextInt(bodies.length);
            var chunk = new byte[random.nextInt(4) * random.nextInt(200)];
            random.nextBytes(chunk);
            bodies[index].appendBytes(Unpooled.wrappedBuffer(chunk));
            expectedBytes[index] = expectedBytes[index].concat(ByteString.copyFrom(chunk));
            assertThat(bodies[index].getBytes()).isEqualTo(expectedBytes[index]);
            if (random.nextInt(5) == 0) {
                if (random.nextBoolean()) {
                    detachedBodies.add(bodies[index].detachBytes());
                    expectedBodies.add(expectedBytes[index]);
                }
                bodies[index].clear();
                expectedBytes[index] = ByteString.EMPTY;
            }
        }

        assertThat(detachedBodies).isNotEmpty().isEqualTo(expectedBodies);
    }
}
