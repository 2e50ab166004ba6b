package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real threads, whose priorities are read back from Linux. */
@Timeout(60)
class RushTest {
  private final Rush rush = new Rush("worker-");
  private final AtomicLong committed = new AtomicLong();
  private volatile boolean rushing = true;
  private volatile boolean level = true;
  private volatile boolean working;
  private volatile boolean leads;
  private volatile boolean stuck;
  private volatile boolean behind;
  private volatile boolean ended;
  private int lookupsEachLook;
  private boolean dropping;

  @BeforeEach
  void start() throws Exception {
    assumeTrue(niceness(thread("probe", ThreadPriority.LOOKUPS, false)) == -10, "not permitted");
    rush.start(() -> level, new Lag(() -> leads, committed::incrementAndGet, this::applied));
  }

  @AfterEach
  void end() {
    ended = true;
    rush.close();
  }

  @Test
  void othersGiveWayOnlyWhileTheRushLasts() throws Exception {
    int state = thread("state", ThreadPriority.WRITES, false);
    int tickets = thread("tickets", ThreadPriority.WRITES, false);
    int checkpoint = thread("checkpoint-1", ThreadPriority.ORDINARY, false);
    int stranger = thread("peer-in", ThreadPriority.ORDINARY, false);

    awaitNiceness(state, 0);
    awaitNiceness(tickets, -10);
    awaitNiceness(checkpoint, 7);
    assertThat(niceness(stranger)).as("a caller that has shown no certificate").isZero();

    int startedByTheCheckpoint = thread("second-copy", ThreadPriority.SPARE, false);

    rushing = false;
    awaitNiceness(startedByTheCheckpoint, 0);
    awaitNiceness(state, -5);
    awaitNiceness(tickets, -5);
    awaitNiceness(checkpoint, 0);

    rushing = true;
    awaitNiceness(state, 0);

    level = false;
    awaitNiceness(state, -5);
  }

  @Test
  void aStateLoopThatFallsBehindHasItsPriorityBackUntilItIsLevel() throws Exception {
    int state = thread("state", ThreadPriority.WRITES, true);
    awaitNiceness(state, 0);

    working = true;
    awaitNiceness(state, -5);

    working = false;
    awaitNiceness(state, 0);
  }

  @Test
  void theStateLoopIsLevelWithTheWorkersWhileTheyWaitForIt() throws Exception {
    int state = thread("state", ThreadPriority.WRITES, false);
    awaitNiceness(state, 0);

    behind = true;
    awaitNiceness(state, -10);

    behind = false;
    awaitNiceness(state, 0);
  }

  @Test
  void aLeadersLoopThatGetsNoRestGivesWayUntilEntriesWaitForIt() throws Exception {
    leads = true;
    working = true;
    int state = thread("state", ThreadPriority.WRITES, true);
    // A follower's would have its priority back after four looks, and for good.
    for (long until = committed.get() + 8; committed.get() < until; ) {
      awaitNiceness(state, 0);
      rush.note(System.nanoTime());
      Thread.sleep(10);
    }

    stuck = true;
    awaitNiceness(state, -5);

    stuck = false;
    awaitNiceness(state, 0);
  }

  private long applied() {
    return stuck ? 0 : committed.get();
  }

  @Test
  void theCompilerComesFirstWhileTheWorkersRunSlowCode() throws Exception {
    int compiler = thread("C2 CompilerThread", ThreadPriority.ORDINARY, false);
    working = true;
    thread("worker-1", ThreadPriority.ORDINARY, true);
    awaitNiceness(compiler, -10);

    working = false;
    Thread.ofPlatform().name("worker-2").daemon().start(this::workInTheKernel);
    awaitNiceness(compiler, 7);
  }

  @Test
  void andInAnOverloadThatLeavesThemLittleOfACore() throws Exception {
    int compiler = thread("C2 CompilerThread", ThreadPriority.ORDINARY, false);
    Thread.ofPlatform().name("worker-1").daemon().start(this::workAFifthOfTheTime);
    dropping = true;
    awaitNiceness(compiler, -10);
  }

  @Test
  void butNotIfTheyAnswerAsQuicklyAsOptimisedCodeWould() throws Exception {
    int compiler = thread("C2 CompilerThread", ThreadPriority.ORDINARY, false);
    working = true;
    thread("worker-1", ThreadPriority.ORDINARY, true);
    lookupsEachLook = 1_000_000;
    awaitNiceness(compiler, 7);
  }

  @Test
  void upkeepThatGetsNoRestIsNotStarvedForGood() {
    assertThat(RushRank.UPKEEP.priority(9900, true)).isEqualTo(ThreadPriority.SPARE);
    assertThat(RushRank.UPKEEP.priority(10_000, false)).isEqualTo(ThreadPriority.ORDINARY);
    assertThat(RushRank.TICKETS.priority(60_000, false)).isEqualTo(ThreadPriority.LOOKUPS);
  }

  private void workAFifthOfTheTime() {
    while (!ended) {
      for (long began = System.nanoTime(); System.nanoTime() - began < 25_000_000; ) {
        for (int i = 0; i < 1000; i++) {
          Thread.onSpinWait();
        }
      }
      LockSupport.parkNanos(100_000_000);
    }
  }

  private void workInTheKernel() {
    var buffer = ByteBuffer.allocateDirect(1 << 20);
    try (var zeros = FileChannel.open(Path.of("/dev/zero"))) {
      while (!ended) {
        zeros.read(buffer.clear());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitNiceness(int thread, int wanted) throws InterruptedException {
    while (niceness(thread) != wanted) {
      if (rushing) {
        rush.count(lookupsEachLook, dropping);
        rush.note(System.nanoTime());
      }
      if (behind) {
        rush.noteBehind(System.nanoTime());
      }
      Thread.sleep(10);
    }
  }

  private static int niceness(int thread) {
    return OwnThread.read(thread).orElseThrow().niceness();
  }

  /** Starts a thread, and returns the number by which Linux knows it. */
  private int thread(String name, ThreadPriority priority, boolean works) throws Exception {
    CompletableFuture<Path> self = new CompletableFuture<>();
    Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            () -> {
              priority.claim();
              try {
                self.complete(Files.readSymbolicLink(Path.of("/proc/thread-self")));
              } catch (IOException e) {
                self.completeExceptionally(e);
              }
              while (!ended) {
                if (!(works && working)) {
                  LockSupport.parkNanos(50_000_000);
                }
              }
            });
    return Integer.parseInt(self.get().getFileName().toString());
  }
}
