package interisland.external.xfr;

import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.journal.Step;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Asks a primary once more for the last step that a zone has taken. A primary that went back
 * unseen, and has caught up since, gives another. The leader's state loop owns it.
 */
final class LastSteps {
  /** A larger step is not asked for again. */
  static final int MAX_BYTES = 64 << 10;

  /** A sound primary may word its steps in some other way, and must not be copied for each. */
  private static final long PAUSE_MS = Duration.ofHours(1).toMillis();

  private final Executor loop;

  /** When each zone's primary last gave another step. */
  private final Map<Name, Long> differedAt = new HashMap<>();

  LastSteps(Executor loop) {
    this.loop = loop;
  }

  /** What a primary's step says of its history. */
  enum Finding {
    SAME,
    DIFFERS,
    /** One side lacks the step, as a restored primary may, or it cannot be had. */
    UNKNOWN
  }

  CompletableFuture<Finding> compare(
      DnsClient client, Server primary, @Nullable Step ours, long now) {
    differedAt.values().removeIf(at -> Math.abs(now - at) >= PAUSE_MS);
    if (ours == null || differedAt.containsKey(ours.soaBefore().owner())) {
      return completedFuture(Finding.UNKNOWN);
    }
    Name apex = ours.soaBefore().owner();
    Comparison comparison = new Comparison(ours);
    return client.stream(primary, SoaQueries.ixfr(client, ours.soaBefore()), comparison::read)
        .handleAsync(
            (_, failure) -> {
              Finding finding = failure == null ? comparison.finding : Finding.UNKNOWN;
              if (finding == Finding.DIFFERS) {
                differedAt.put(apex, now);
              }
              return finding;
            },
            loop);
  }

  /** Reads an IXFR to the end of its first step. One thread at a time may call. */
  private static final class Comparison {
    private static final int OPENED = 1;
    private static final int DELETING = 2;
    private static final int ADDING = 3;

    private final Step ours;

    /** How many SOAs have come. */
    private int part;

    /** Their additions less their deletions, in {@linkplain Goal#hash hashes}. */
    private long gain;

    Finding finding = Finding.UNKNOWN;

    Comparison(Step ours) {
      this.ours = ours;
    }

    /** Returns whether the rest is of no use. */
    boolean read(Message reply) {
      List<org.xbill.DNS.Record> records = reply.getSection(Section.ANSWER);
      return records.isEmpty() || records.stream().map(Rr::of).anyMatch(this::read);
    }

    private boolean read(Rr record) {
      if (record.type() != Type.SOA) {
        if (record.owner().isWithin(ours.soaBefore().owner())) {
          gain += part == ADDING ? Goal.hash(record) : -Goal.hash(record);
        }
        return part < DELETING;
      }
      int serial = Serials.of(record);
      return switch (++part) {
        case OPENED -> !Serials.isAtLeast(serial, Serials.of(ours.soa()));
        case DELETING -> serial != Serials.of(ours.soaBefore());
        case ADDING -> serial != Serials.of(ours.soa());
        default -> {
          finding = gain == sum(ours.adds()) - sum(ours.deletes()) ? Finding.SAME : Finding.DIFFERS;
          yield true;
        }
      };
    }

    private static long sum(Iterable<Rr> records) {
      long sum = 0;
      for (Rr record : records) {
        sum += Goal.hash(record);
      }
      return sum;
    }
  }
}
