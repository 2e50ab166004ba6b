package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.udp.UdpSocket;
import interisland.base.udp.XdpPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A model of one {@link UdpWorker}, its socket and its retrying clients, in which work takes time.
 * The real {@link Shedding} and {@link WorkerPace} steer it. Times are in nanoseconds.
 */
class RetryStormTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;
  private static final long PATIENCE = 20 * MS;
  private static final long READING = 700;
  private static final long STALL_AT = SECOND;
  private static final long JUDGED_FROM = 4 * SECOND;
  private static final long JUDGED_UNTIL = 5 * SECOND;

  private static final class Lookup {
    long began;
    int attempts;
    boolean answered;
  }

  private record Query(Lookup lookup, long sent) {}

  private record Batch(List<Query> queries, long taken) {}

  private final UdpSocket unused =
      UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), false);
  private final Shedding shedding = new Shedding(unused, XdpPort.none());
  private final WorkerPace pace = new WorkerPace(Shedding.BURST_QUERIES, 0);
  private final Random random = new Random(1);
  private final Deque<Query> socket = new ArrayDeque<>();
  private final Deque<Query> timers = new ArrayDeque<>();
  private final Deque<Batch> lobby = new ArrayDeque<>();
  private int attempts = 6;
  private long now;
  private long nextLookup;
  private long admittedAt;
  private long judged;
  private long onTime;

  RetryStormTest() throws IOException {}

  @AfterEach
  void close() {
    unused.closeAfter(List.of());
  }

  @ParameterizedTest
  @CsvSource({
    "0, 3000",
    "2, 3000",
    "5, 3000",
    "8, 3000",
    "10, 3000",
    "12, 3000",
    "14, 3000",
    "0, 6000",
    "5, 6000",
    "10, 6000",
    "12, 6000",
    "14, 6000"
  })
  void twoSecondsAfterAStallAWorkerAtFourFifthsOfItsCapacityIsOnTime(int roundMs, long answering) {
    long round = roundMs * MS;
    long work = READING + answering;
    long cycle = round + UdpWorker.BATCH_SLOTS * work;
    long least = Math.max(work, cycle / (UdpWorker.MAX_WAITING_BATCHES * UdpWorker.BATCH_SLOTS));
    while (now < JUDGED_UNTIL + SECOND / 10) {
      ask(least / 0.8);
      boolean stalled = now >= STALL_AT && now < STALL_AT + SECOND;
      now += 10_000 + (stalled ? 0 : take(round) + answer(round, answering));
    }
    assertThat((double) onTime / judged).isGreaterThanOrEqualTo(0.99);
  }

  /** Without the hiccups it has twice the capacity that it needs. Its clients ask only twice. */
  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void hiccupsDoNotKeepAWorkerWithSlowRoundsDropping(int hiccupMs) {
    attempts = 2;
    while (now < JUDGED_UNTIL + SECOND / 10) {
      ask(SECOND / 70_000.0);
      boolean stalled =
          (now >= STALL_AT && now < STALL_AT + SECOND)
              || now % (10L * hiccupMs * MS) < hiccupMs * MS;
      now += 10_000 + (stalled ? 0 : take(13 * MS) + answer(13 * MS, 6000));
    }
    assertThat((double) onTime / judged).isGreaterThanOrEqualTo(0.99);
  }

  private void ask(double meanGap) {
    while (true) {
      long retryAt = timers.isEmpty() ? Long.MAX_VALUE : timers.element().sent() + PATIENCE;
      if (Math.min(retryAt, nextLookup) > now) {
        return;
      } else if (retryAt <= nextLookup) {
        send(timers.remove().lookup(), retryAt);
      } else {
        Lookup lookup = new Lookup();
        lookup.began = nextLookup;
        judged += isJudged(lookup) ? 1 : 0;
        send(lookup, nextLookup);
        nextLookup += (long) (random.nextExponential() * meanGap);
      }
    }
  }

  private void send(Lookup lookup, long at) {
    if (!lookup.answered && lookup.attempts++ < attempts) {
      Query query = new Query(lookup, at);
      timers.add(query);
      if (socket.size() < (shedding.isQueueShort() ? 1400 : Shedding.BURST_QUERIES)) {
        socket.add(query);
      }
    }
  }

  /** Gives the time that it took, as does {@link #answer}. */
  private long take(long round) {
    long gather = lobby.isEmpty() ? 0 : lobby.getLast().taken() + Math.min(round, 5 * MS) - now;
    if (socket.isEmpty()
        || lobby.size() >= shedding.mostWaitingBatches()
        || shedding.nanosToGather(pace.nanosToGather(now, gather), now - admittedAt) > 0) {
      return 0;
    }
    int taken = 0;
    long age;
    boolean full;
    do {
      List<Query> queries = new ArrayList<>();
      while (queries.size() < UdpWorker.BATCH_SLOTS && !socket.isEmpty()) {
        queries.add(socket.remove());
      }
      full = queries.size() == UdpWorker.BATCH_SLOTS;
      age = queries.isEmpty() ? 0 : now - queries.getLast().sent();
      taken += queries.size();
      if (!shedding.drops(queries.size(), full, age, now) && !queries.isEmpty()) {
        lobby.add(new Batch(queries, now));
        admittedAt = now;
      }
    } while (full
        && taken < shedding.mostQueriesARound()
        && lobby.size() < shedding.mostWaitingBatches());
    pace.took(taken, full, age, now);
    return READING * taken;
  }

  private long answer(long round, long answering) {
    if (lobby.isEmpty() || lobby.element().taken() + round > now) {
      return 0;
    }
    Batch batch = lobby.remove();
    long end = now + answering * batch.queries().size();
    shedding.answered(end - batch.taken(), end - batch.taken());
    for (Query query : batch.queries()) {
      Lookup lookup = query.lookup();
      onTime += !lookup.answered && isJudged(lookup) && end - lookup.began <= 50 * MS ? 1 : 0;
      lookup.answered = true;
    }
    return end - now;
  }

  private static boolean isJudged(Lookup lookup) {
    return lookup.began >= JUDGED_FROM && lookup.began < JUDGED_UNTIL;
  }
}
