package interisland.node.recovery;

import interisland.base.codec.Cbor;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.base.store.SmallFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Has the operator check a clock that was found far ahead at a restored gateway's start. The first
 * {@code resume} raises the serials by that gap. If the clock is wrong, a later restore from the
 * same backup would begin below them. Any thread may call.
 */
public final class RestoreClock {
  /** A gap below this raises no serial. */
  private static final Duration LEAST_GAP = Duration.ofMinutes(5);

  private static final String FILE = "restored-at.cbor";

  /** The machine's clock, and how long it has run since the boot of that name. */
  record Reading(long wallMs, String boot, long upMs) {
    static Reading now() {
      String boot;
      try {
        boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
      } catch (IOException _) {
        boot = ""; // a sandbox may hide it
      }
      // On Linux, every process counts that time from the boot.
      return new Reading(System.currentTimeMillis(), boot, System.nanoTime() / 1_000_000);
    }

    /** How far the clock has moved on, beyond the time that the machine has seen pass. */
    long unseenMsSince(Reading earlier) {
      return wallMs - earlier.wallMs - (upMs - (boot.equals(earlier.boot) ? earlier.upMs : 0));
    }
  }

  private final Path file;
  private final Supplier<Reading> clock;
  private final Reading started;
  private final AtomicBoolean hasAsked = new AtomicBoolean();

  /** Make it as the gateway starts. A clock that is set after that counts as checked. */
  public RestoreClock(Path folder) {
    this(folder, Reading::now);
  }

  RestoreClock(Path folder, Supplier<Reading> clock) {
    this.clock = clock;
    file = folder.resolve(FILE);
    started = clock.get();
  }

  void noteRestore() {
    SmallFile.replace(file, Cbor.encode(clock.get()));
  }

  /** Refuses the first call if the clock is in doubt. A second is the operator's word. */
  public void requireChecked() {
    Reading restored;
    try {
      restored = Cbor.decode(Files.readAllBytes(file), Reading.class);
    } catch (IOException | MalformedException _) {
      return; // this folder began by a refill, or its note is lost
    }
    Reading now = clock.get();
    Duration gap =
        Duration.ofMillis(Math.min(started.unseenMsSince(restored), now.unseenMsSince(restored)));
    if (gap.compareTo(LEAST_GAP) >= 0 && !hasAsked.getAndSet(true)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("this gateway's clock says %s, which is %,d minutes more than it has seen pass since the restore."
                  + " If that is wrong, set the clocks, or a later restore could show older serials. Then give the order again")
              .formatted(Instant.ofEpochSecond(now.wallMs / 1000), gap.toMinutes()));
    }
  }
}
