package interisland.zone.lookup;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Prefetcher;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer.Status;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Turns queries into replies. One thread uses it. A reply is in {@link #bytes} until the next one
 * is made, and an ordinary one allocates nothing.
 */
public final class Responder {
  /** What came of a query. All but a miss and a costly one have a reply. */
  public enum Outcome {
    ANSWERED,
    /** Answered from a zone that is past its staleness bound. */
    STALE,
    /** A name of the chain is not held: reply with {@link #pending} or {@link #fail}. */
    MISS,
    /** The reply's proofs would hold up this thread. Only {@link #respondQuickly} gives this. */
    COSTLY,
    /** The name is in no island's zones. */
    REFUSED,
    /** The query is malformed or asks for what is not supported. */
    ERROR
  }

  /** Keeps a reply with the longest name and a text within 512 bytes. */
  static final int MAX_TEXT_BYTES = 220;

  private static final byte[] OUTSIDE = text("the name is in no island's zones");
  private static final byte[] DELEGATED = text("delegated to servers that no island can ask");
  private static final byte[] TOO_LARGE = text("the answer is larger than a DNS message");

  private final Prefetcher prefetcher = new Prefetcher();
  private final Predicate<Query> followsFailure;
  private final Walk walk;
  private final Hits hits;
  private Hits.Held held = Hits.Held.OWN;
  private final PendingText pendingText = new PendingText();
  private String lastReason = "";
  private byte[] lastReasonText = {};
  private final ResponseWriter out;
  private @Nullable ProofPrefetcher proofPrefetcher;
  private long staleSeconds = -1;
  private byte[] staleText = {};

  public Responder() {
    this(_ -> {});
  }

  /** Reports the hash of each name that is found in a partial replica. */
  public Responder(Uses used) {
    this(used, _ -> false);
  }

  /** The test is asked of a query that a wildcard answers, and may make it fail instead. */
  public Responder(Uses used, Predicate<Query> followsFailure) {
    this.followsFailure = followsFailure;
    walk = new Walk(used);
    hits = used.hits();
    out = new ResponseWriter(walk.questionName());
  }

  public void use(ReplyStyle style) {
    out.style = style;
  }

  /**
   * Fetches the memory that a batch of parsed queries will read, with the waits overlapping. Each
   * must then be answered from these same zones, or parsed anew.
   */
  public void warm(Zones zones, Query[] batch, int count) {
    if (count < 2) {
      return;
    }
    boolean proving = false;
    for (int i = 0; i < count; i++) {
      Zone zone = zones.enclosing(batch[i].name, 0, batch[i].nameLength);
      batch[i].zone = zone;
      if (zone != null) {
        prefetcher.add(zone, batch[i].hash);
        proving |= batch[i].dnssecOk && zone.signing() != null;
      }
    }
    prefetcher.fetch();
    walk.touchMarks(batch, count);
    if (proving) {
      if (proofPrefetcher == null) {
        proofPrefetcher = new ProofPrefetcher(prefetcher);
      }
      proofPrefetcher.fetch(batch, count);
    }
  }

  public Outcome respond(Zones zones, Query query, long now) {
    return answer(zones, query, now, false);
  }

  /** As {@link #respond}, for a thread that other lookups wait for. */
  public Outcome respondQuickly(Zones zones, Query query, long now) {
    return answer(zones, query, now, true);
  }

  private Outcome answer(Zones zones, Query query, long now, boolean quickly) {
    Zone around = query.zone;
    query.zone = null;
    if (query.fault != Rcode.NOERROR) {
      empty(query, 0, query.fault, 0, null);
      return Outcome.ERROR;
    }
    walk.limitTo(query.maxReplyBytes);
    walk.prove(query.dnssecOk);
    if (query.proof != null) {
      walk.offer(query.proof);
    }
    walk.ask(query.name, query.nameLength, query.hash, around);
    try {
      Status status = walk.run(zones, query.type, (query.flags & Query.RD) != 0, query.tcp, now);
      if (status == Status.MISS) {
        Rr soa = Delegations.echoDenial(zones, query);
        return soa == null ? Outcome.MISS : denyProbe(query, soa);
      }
      if (status == Status.REFUSED) {
        empty(query, 0, Rcode.REFUSED, ExtendedErrorCodeOption.NOT_AUTHORITATIVE, OUTSIDE);
        return Outcome.REFUSED;
      }
      if (status == Status.UNKNOWN_TYPE && isValidatorsDs(query)) {
        // After a SERVFAIL, systemd-resolved would not notice that EDNS is missing.
        out.start(query, available(query), Rcode.REFUSED);
        out.endSection();
        out.endSection();
        out.finish(query);
        return Outcome.ERROR;
      }
      if (status == Status.UNKNOWN_TYPE) {
        fail(
            query,
            Rcode.SERVFAIL,
            ExtendedErrorCodeOption.NOT_SUPPORTED,
            "this type was not fetched for this outside name");
        return Outcome.ERROR;
      }
      if (status == Status.AWAITS_RESUME) {
        fail(query, Rcode.SERVFAIL, ExtendedErrorCodeOption.NOT_READY, Overrides.WAITING);
        return Outcome.ERROR;
      }
      if ((status == Status.OK || status == Status.NODATA)
          && walk.beginsAtWildcard()
          && followsFailure.test(query)) {
        failAsSearched(query);
        return Outcome.ERROR;
      }
      held = hits.of(walk.zonesRead());
      return quickly && walk.hasCostlyProof() ? Outcome.COSTLY : reply(query, status);
    } finally {
      walk.release();
    }
  }

  /** How the names of the last answer were held. */
  public Hits.Held held() {
    return held;
  }

  /** Makes the reply to a query that a host's search list may have made from a failed one. */
  private void failAsSearched(Query query) {
    fail(
        query,
        Rcode.SERVFAIL,
        ExtendedErrorCodeOption.OTHER,
        "this name begins with one that has just failed, so a search list may have made it; ask again later");
  }

  /**
   * After an answer, the hash of the asked name's target, if it is an alias whose target begins
   * with it. Otherwise 0.
   */
  public long longerTarget() {
    return walk.longerTarget();
  }

  /** The name that is not held, after a miss. */
  public Name missing() {
    return walk.last().toName();
  }

  /** Makes the reply to a miss. */
  public void pending(Query query, String ticket, Expectation expected) {
    empty(
        query,
        available(query),
        Rcode.SERVFAIL,
        ExtendedErrorCodeOption.NO_REACHABLE_AUTHORITY,
        pendingText.of(ticket, expected));
  }

  /**
   * Makes a reply without records, with the reason as an Extended DNS Error. Without EDNS, a
   * SERVFAIL gives it in a TXT record.
   */
  public void fail(Query query, int rcode, int extendedError, String reason) {
    int flags = rcode == Rcode.SERVFAIL ? available(query) : 0;
    // An overloaded gateway gives one reason again and again.
    if (!reason.equals(lastReason)) {
      lastReason = reason;
      lastReasonText = text(reason);
    }
    empty(query, flags, rcode, extendedError, lastReasonText);
  }

  public byte[] bytes() {
    return out.bytes();
  }

  public int length() {
    return out.length();
  }

  public byte[] toBytes() {
    return Arrays.copyOf(out.bytes(), out.length());
  }

  private Outcome reply(Query query, Status status) {
    int flags = available(query) | (walk.isAuthoritative() ? ResponseWriter.AA : 0);
    if ((query.dnssecOk || (query.flags & ResponseWriter.AD) != 0) && walk.isAuthentic()) {
      flags |= ResponseWriter.AD;
    }
    int rcode =
        switch (status) {
          case NXDOMAIN -> Rcode.NXDOMAIN;
          case TOO_LONG -> Rcode.YXDOMAIN;
          // A stub would take a referral for a denial.
          case REFERRAL -> (query.flags & Query.RD) == 0 ? Rcode.NOERROR : Rcode.SERVFAIL;
          default -> Rcode.NOERROR;
        };
    if (!write(query, flags, rcode, true)
        && !((status == Status.REFERRAL || query.dnssecOk) && write(query, flags, rcode, false))) {
      if (query.tcp) {
        empty(query, available(query), Rcode.SERVFAIL, ExtendedErrorCodeOption.OTHER, TOO_LARGE);
        return Outcome.ERROR;
      }
      empty(query, flags | ResponseWriter.TC, rcode, 0, null);
    }
    return walk.isStale() ? Outcome.STALE : Outcome.ANSWERED;
  }

  /** The SOA is put at the name, as in any denial of an outside name. */
  private Outcome denyProbe(Query query, Rr soa) {
    byte[] data = soa.data();
    out.start(query, available(query) | ResponseWriter.AA, Rcode.NOERROR);
    out.endSection();
    out.accept(walk.questionName(), 0, query.nameLength, Type.SOA, 0, data, 0, data.length);
    out.endSection();
    if (query.edns) {
      out.opt(query, Rcode.NOERROR);
    }
    out.finish(query);
    return Outcome.ANSWERED;
  }

  private boolean write(Query query, int flags, int rcode, boolean optional) {
    out.start(query, flags, rcode);
    walk.answers(out);
    out.endSection();
    walk.authority(out);
    out.endSection();
    walk.glue(out, optional);
    walk.versions(out, optional);
    if (query.edns && !(isValidatorsDs(query) && walk.lacksProofOfNoDs())) {
      out.opt(query, rcode);
      if (query.wantsVersion) {
        out.zoneVersion(Walk.soa(walk.zonesRead().getFirst()));
      }
      if (walk.isStale()) {
        out.extendedError(
            rcode == Rcode.NXDOMAIN
                ? ExtendedErrorCodeOption.STALE_NXDOMAIN_ANSWER
                : ExtendedErrorCodeOption.STALE_ANSWER,
            staleText());
      }
      if (rcode == Rcode.SERVFAIL) {
        out.extendedError(ExtendedErrorCodeOption.NOT_SUPPORTED, DELEGATED);
      }
    } else if (walk.isStale()) {
      out.note(staleText());
    }
    return out.finish(query);
  }

  private void empty(Query query, int flags, int rcode, int extendedError, byte @Nullable [] text) {
    out.start(query, flags, rcode);
    out.endSection();
    out.endSection();
    if (query.edns) {
      out.opt(query, rcode);
      if (text != null) {
        out.extendedError(extendedError, text);
      }
      if (out.isFull() && query.wantsNsid) {
        query.wantsNsid = false; // the reason matters more
        empty(query, flags, rcode, extendedError, text);
        return;
      }
    } else if (text != null && rcode == Rcode.SERVFAIL && query.nameLength > 0) {
      out.note(text);
    }
    out.finish(query);
  }

  /**
   * Whether a validator asks for a DS set. Of all replies that prove nothing about one, only a
   * reply without EDNS makes systemd-resolved stop validating.
   */
  private static boolean isValidatorsDs(Query query) {
    return query.dnssecOk && query.type == Type.DS;
  }

  /** A blackout makes every answer stale, so the text is made only when the age changes. */
  private byte[] staleText() {
    long seconds = walk.staleAgeMs() / 1000;
    if (seconds != staleSeconds) {
      staleSeconds = seconds;
      staleText = text("stale age=" + seconds + "s");
    }
    return staleText;
  }

  /**
   * The RA flag, if recursion was asked for. The gateway completes chains and fetches names, which
   * is what a host means by recursion.
   */
  private static int available(Query query) {
    return (query.flags & Query.RD) == 0 ? 0 : ResponseWriter.RA;
  }

  private static byte[] text(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return Arrays.copyOf(bytes, Math.min(bytes.length, MAX_TEXT_BYTES));
  }
}
