package interisland.serve.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jetty.http2.frames.DataFrame;
import org.eclipse.jetty.http2.frames.Frame;
import org.eclipse.jetty.http2.frames.PingFrame;
import org.eclipse.jetty.http2.frames.PriorityFrame;
import org.eclipse.jetty.http2.frames.WindowUpdateFrame;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FrameAllowanceTest {
  private long sent;
  private final FrameAllowance allowance = new FrameAllowance(_ -> false, () -> sent);

  static List<Frame> frames() {
    return List.of(
        new WindowUpdateFrame(1, 1),
        new PingFrame(false),
        new PriorityFrame(1, 0, 1, false),
        new DataFrame(1, ByteBuffer.allocate(1), false));
  }

  private long allowed(Frame frame) {
    return Stream.generate(() -> frame).limit(100_000).takeWhile(allowance::onEvent).count();
  }

  @ParameterizedTest
  @MethodSource("frames")
  void onlyAClientThatTakesRepliesEarnsMoreFrames(Frame frame) {
    assertThat(allowed(frame)).isEqualTo(FrameAllowance.MAX_FRAMES);
    sent += 10 * FrameAllowance.BYTES_A_FRAME;
    assertThat(allowed(frame)).isEqualTo(10);
    sent += 1 << 30;
    assertThat(allowed(frame)).isEqualTo(FrameAllowance.MAX_FRAMES);
  }
}
