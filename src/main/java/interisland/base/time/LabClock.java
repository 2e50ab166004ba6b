package interisland.base.time;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.function.UnaryOperator;

/**
 * A lab's mission time, shared by its processes through one mapped file. The file holds a line from
 * wall time to mission time, so it outlives any process, and a copy tells the same time on another
 * host. Any thread may read it. Writers exclude each other by a file lock, and write the spare of
 * two slots, so a writer that dies stops no reader.
 */
public final class LabClock implements MissionClock {
  public static final double MAX_SPEED = 1_000_000;

  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long FORMAT = 0x4949_434c_4f43_4b01L;
  private static final int START_AT = 8;
  private static final int GENERATION_AT = 16;
  private static final int SLOTS_AT = 24;
  private static final int SLOT_BYTES = 24;
  private static final int FILE_BYTES = SLOTS_AT + 2 * SLOT_BYTES;

  /** The wall time of a line that has not begun. */
  private static final long HELD = Long.MAX_VALUE;

  private record Line(long wallMicros, long missionMicros, double speed) {
    long at(long wall) {
      return wall < wallMicros
          ? missionMicros - 1
          : missionMicros + (long) ((wall - wallMicros) * speed);
    }
  }

  private final SystemClock machine = new SystemClock();
  private final Path file;
  private final ByteBuffer shared;

  private LabClock(Path file, ByteBuffer shared) {
    this.file = file;
    this.shared = shared;
  }

  /** Makes a clock that stands just before its start, when no contact is open, until it is run. */
  public static LabClock create(Path file, long startMs, double speed) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    bytes.putLong(FORMAT).putLong(startMs).putLong(0);
    bytes.putLong(HELD).putLong(startMs * 1000).putDouble(speed);
    Files.write(file, bytes.array());
    return open(file);
  }

  public static LabClock open(Path file) throws IOException {
    try (FileChannel channel = openChannel(file)) {
      if (channel.size() == FILE_BYTES) {
        ByteBuffer shared = channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
        if ((long) LONGS.get(shared, 0) == FORMAT) {
          return new LabClock(file, shared);
        }
      }
      throw new IOException(file + " is not a lab's clock");
    }
  }

  /** The mission time of the scenario's second zero. */
  public long startMs() {
    return (long) LONGS.get(shared, START_AT);
  }

  @Override
  public long now() {
    return micros() / 1000;
  }

  @Override
  public long elapsed() {
    return line().at(machine.steadyMicros()) / 1000;
  }

  public long micros() {
    return line().at(micros(Instant.now()));
  }

  @Override
  public double speed() {
    return line().speed();
  }

  /** Moves to a mission time, unless it is already past, and runs on from there. */
  public void skipTo(long missionMs) throws IOException {
    skipTo(missionMs, Instant.now());
  }

  /**
   * As above, as of a wall time. Copies of a clock that are given the same changes agree. Until a
   * wall time that is still to come, the clock stands just before the new mission time.
   */
  public void skipTo(long missionMs, Instant wall) throws IOException {
    change(
        wall,
        now ->
            new Line(
                now.wallMicros(), Math.max(now.missionMicros(), missionMs * 1000), now.speed()));
  }

  public void setSpeed(double speed) throws IOException {
    setSpeed(speed, Instant.now());
  }

  public void setSpeed(double speed, Instant wall) throws IOException {
    change(wall, now -> new Line(now.wallMicros(), now.missionMicros(), speed));
  }

  private synchronized void change(Instant at, UnaryOperator<Line> edit) throws IOException {
    try (FileChannel channel = openChannel(file);
        FileLock _ = channel.lock()) {
      Line old = line();
      long wall = micros(at);
      Line next = edit.apply(new Line(wall, old.at(wall), old.speed()));
      long generation = (long) LONGS.getVolatile(shared, GENERATION_AT) + 1;
      int slot = slot(generation);
      LONGS.setVolatile(shared, slot, next.wallMicros());
      LONGS.setVolatile(shared, slot + 8, next.missionMicros());
      LONGS.setVolatile(shared, slot + 16, Double.doubleToLongBits(next.speed()));
      LONGS.setVolatile(shared, GENERATION_AT, generation);
    }
  }

  private Line line() {
    while (true) {
      long generation = (long) LONGS.getVolatile(shared, GENERATION_AT);
      int slot = slot(generation);
      long wall = (long) LONGS.getVolatile(shared, slot);
      long mission = (long) LONGS.getVolatile(shared, slot + 8);
      long speed = (long) LONGS.getVolatile(shared, slot + 16);
      if (generation == (long) LONGS.getVolatile(shared, GENERATION_AT)) {
        return new Line(wall, mission, Double.longBitsToDouble(speed));
      }
    }
  }

  private static int slot(long generation) {
    return SLOTS_AT + (int) (generation & 1) * SLOT_BYTES;
  }

  private static long micros(Instant time) {
    return time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
  }

  private static FileChannel openChannel(Path file) throws IOException {
    return FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }
}
