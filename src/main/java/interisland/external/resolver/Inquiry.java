package interisland.external.resolver;

import static interisland.external.xfr.DnsClient.unsound;

import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.xfr.DnsClient;
import interisland.external.xfr.Failover;
import interisland.external.xfr.Server;
import interisland.zone.Admission;
import interisland.zone.ValidationMark;
import interisland.zone.Verdict;
import interisland.zone.Zones;
import interisland.zone.lookup.Delegations;
import interisland.zone.lookup.Query;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedErrorCodeOption;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Makes one name's verdict out of a resolver's replies, a type at a time. The reply for A settles
 * whether the name is an alias. Some servers deny a whole name for a type that it lacks (RFC 4074),
 * so it is absent only if it is denied for every type. The verdict lists the types that got a sound
 * reply, so that no other is ever denied. The window's loop starts it.
 *
 * @param zones the island's, by which an override's denial is known
 * @param held if so, an expired reply for a type other than A counts as that type's failure
 * @param wasOverridden whether a cache may still have a denial from an override that has ended
 */
record Inquiry(
    DnsClient client,
    Failover failover,
    SignatureQueries signatures,
    QueryWindow window,
    WayOut way,
    Zones zones,
    Name name,
    boolean held,
    boolean wasOverridden) {
  /** A type whose records would take a name past this is left unknown. */
  static final int MAX_VERDICT_BYTES = 64 << 10;

  static final String EXPIRED = "it has only an expired answer";

  private static final String DISAGREE = "its replies about the name disagree";
  private static final int RECORD_OVERHEAD_BYTES = 8;

  /**
   * What was learnt.
   *
   * @param validation what the verdict is marked with
   * @param ttlS the least TTL among the replies
   * @param failures why each type that is not known is not
   * @param denied whether every sound reply denied the name
   * @param stale whether the resolver said that some reply had expired
   * @param witnessed whether no type failed, and one was denied with an SOA that is no gateway's
   * @param reusable the sound replies by type, if only the others need to be asked for again
   */
  record Finding(
      Verdict verdict,
      Validation validation,
      long ttlS,
      SortedMap<Integer, String> failures,
      boolean denied,
      boolean stale,
      boolean witnessed,
      Map<Integer, Part> reusable) {
    boolean hasExpiredPart() {
      return stale || failures.containsValue(EXPIRED);
    }
  }

  /**
   * One reply, with the SOA of its denial.
   *
   * @param validUntil see {@link ValidationMark#end}
   */
  record Part(
      boolean absent,
      List<Rr> records,
      long ttlS,
      boolean stale,
      @Nullable Rr soa,
      long validUntil) {
    boolean isGateways() {
      return soa != null && Delegations.isResolvers(soa);
    }

    boolean isAlias() {
      return !records.isEmpty() && records.getFirst().type() == Type.CNAME;
    }
  }

  /**
   * Asks for each type that has no earlier reply. Those left out count as failed. Fails if A gets
   * no reply, or if A and CNAME both get an error.
   */
  CompletableFuture<Finding> run(Map<Integer, Part> earlier, Set<Integer> leftOut) {
    CompletableFuture<Part> address = ask(Type.A, earlier);
    return address
        .exceptionallyComposeAsync(
            failure ->
                Failures.cause(failure) instanceof Refusal
                    ? ask(Type.CNAME).exceptionallyCompose(_ -> address)
                    : address,
            window.loop)
        .thenComposeAsync(
            first -> {
              if (first.isAlias()) {
                return validateAlias(first).thenApply(ends -> alias(first, ends));
              }
              Map<Integer, CompletableFuture<Part>> parts = new LinkedHashMap<>();
              for (int type : way.types()) {
                parts.put(
                    type,
                    type == Type.A
                        ? address
                        : leftOut.contains(type)
                            ? CompletableFuture.failedFuture(
                                unsound("it has given no sound reply yet"))
                            : ask(type, earlier));
              }
              return CompletableFuture.allOf(parts.values().toArray(CompletableFuture[]::new))
                  .handle((_, _) -> join(parts));
            },
            window.loop);
  }

  /**
   * The flag of the reply for A speaks for the whole chain, so the alias itself is asked for. If
   * that fails, and the chain had no AD, the alias is not judged.
   */
  private CompletableFuture<Map<Integer, Long>> validateAlias(Part first) {
    Map<Integer, Long> byChain =
        first.validUntil == ValidationMark.NEVER ? Map.of() : Map.of(Type.CNAME, first.validUntil);
    if (!way.trustsAd()) {
      return CompletableFuture.completedFuture(byChain);
    }
    return ask(Type.CNAME)
        .thenApply(
            own -> own.records.equals(first.records) ? Map.of(Type.CNAME, own.validUntil) : byChain)
        .exceptionally(_ -> byChain);
  }

  private Finding alias(Part first, Map<Integer, Long> ends) {
    Validation validation = new Validation(ends, way.trustsAd());
    Verdict verdict =
        validation.mark(name, new Verdict(Verdict.Kind.EXISTS, first.records, List.of()));
    return new Finding(
        verdict, validation, first.ttlS, new TreeMap<>(), false, first.stale, false, Map.of());
  }

  private Finding join(Map<Integer, CompletableFuture<Part>> parts) {
    List<Rr> records = new ArrayList<>();
    SortedSet<Integer> known = new TreeSet<>(List.of(Type.CNAME));
    SortedMap<Integer, String> failures = new TreeMap<>();
    Map<Integer, Part> reusable = new TreeMap<>();
    long ttlS = WayOut.MAX_TTL_S;
    int bytes = 0;
    boolean stale = false;
    boolean denied = true;
    Map<Integer, Long> ends = new TreeMap<>();
    boolean witnessed = false;
    for (var entry : parts.entrySet()) {
      int type = entry.getKey();
      if (entry.getValue().isCompletedExceptionally()) {
        failures.put(type, DnsClient.explain(entry.getValue().exceptionNow()));
        continue;
      }
      Part part = entry.getValue().resultNow();
      if (held && part.isGateways()) {
        throw unsound("it asks a gateway for this name, so it only repeats what is held");
      }
      int size =
          part.records.stream()
              .mapToInt(record -> record.data().length + RECORD_OVERHEAD_BYTES)
              .sum();
      if (part.isAlias()) {
        failures.put(type, DISAGREE);
      } else if (held && part.stale && type != Type.A) {
        failures.put(type, EXPIRED);
      } else if (bytes + size > MAX_VERDICT_BYTES) {
        failures.put(type, "the name has over " + (MAX_VERDICT_BYTES >> 10) + " KiB of records");
      } else {
        known.add(type);
        reusable.put(type, part);
        records.addAll(part.records);
        bytes += size;
        stale |= part.stale;
        denied &= part.absent;
        ends.put(type, part.validUntil);
        witnessed |= part.soa != null;
        ttlS = Math.min(ttlS, part.ttlS);
      }
    }
    if (!held && records.isEmpty() && failures.containsKey(Type.A)) {
      throw unsound(failures.get(Type.A));
    }
    witnessed &= failures.isEmpty();
    if (failures.isEmpty() || stale || failures.containsValue(DISAGREE)) {
      reusable.clear();
    }
    // Each reply shows that the name is no alias.
    ends.values().stream().max(Long::compare).ifPresent(end -> ends.put(Type.CNAME, end));
    Validation validation = new Validation(ends, way.trustsAd());
    records.add(Verdict.knownTypes(name, known));
    Verdict verdict =
        denied && failures.isEmpty()
            ? way.denial(name)
            : new Verdict(Verdict.Kind.EXISTS, records, List.of());
    return new Finding(
        validation.mark(name, verdict),
        validation,
        ttlS,
        failures,
        denied,
        stale,
        witnessed,
        reusable);
  }

  private CompletableFuture<Part> ask(int type, Map<Integer, Part> earlier) {
    Part known = earlier.get(type);
    return known != null ? CompletableFuture.completedFuture(known) : ask(type);
  }

  /** Asks for one type. An expired answer counts only if no address has a better one. */
  CompletableFuture<Part> ask(int type) {
    AtomicReference<@Nullable Part> expired = new AtomicReference<>();
    UnaryOperator<Part> requireFresh =
        part -> {
          if (part.stale) {
            expired.compareAndSet(null, part);
            throw unsound(EXPIRED);
          }
          return part;
        };
    return window
        .send(
            () -> failover.ask(way.resolver(), server -> ask(server, type).thenApply(requireFresh)))
        .exceptionallyCompose(
            failure ->
                Optional.ofNullable(expired.get())
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> CompletableFuture.failedFuture(failure)));
  }

  private CompletableFuture<Part> ask(Server server, int type) {
    return client
        .askWithEdns(server, query(type))
        .thenApply(reply -> read(reply, type))
        .thenCompose(
            part ->
                part.validUntil == ValidationMark.WHILE_FRESH
                    ? askForSignatures(server, type, part)
                    : CompletableFuture.completedFuture(part));
  }

  /**
   * Repeats a question whose reply had AD, to learn when its signatures expire. The first query
   * must not ask for them, since resolvers then turn off their filters and block lists for signed
   * names.
   */
  private CompletableFuture<Part> askForSignatures(Server server, int type, Part first) {
    Message query = query(type);
    query.addRecord(new OPTRecord(Query.MAX_UDP_BYTES, 0, 0, ExtendedFlags.DO), Section.ADDITIONAL);
    return signatures
        .ask(server, query)
        .thenApply(reply -> read(reply, type))
        .thenApply(signed -> signed.validUntil == ValidationMark.NEVER ? first : signed)
        .exceptionally(_ -> first);
  }

  private Message query(int type) {
    Message query = client.newQuery(name, type);
    query.getHeader().setFlag(Flags.RD);
    if (way.trustsAd()) {
      query.getHeader().setFlag(Flags.AD);
    }
    return query;
  }

  private Part read(Message reply, int type) {
    boolean absent = reply.getRcode() == Rcode.NXDOMAIN;
    if (reply.getQuestion() == null) {
      throw unsound("its answer does not fit the question");
    }
    // After an alias, the rcode and the other records are about its target.
    Part alias = answer(reply, Type.CNAME);
    if (alias.isAlias()) {
      if (alias.records.size() > 1) {
        throw unsound("it gave two aliases for one name");
      }
      return alias;
    }
    Part own = answer(reply, type);
    if (!own.records.isEmpty() && !absent) {
      return own;
    }
    if (!reply.getSection(Section.ANSWER).isEmpty()) {
      throw unsound("its answer does not fit the question");
    }
    boolean refers = false;
    for (org.xbill.DNS.Record record : reply.getSection(Section.AUTHORITY)) {
      if (record instanceof SOARecord soa) {
        checkDenial(absent, type, Rr.of(soa));
        return new Part(
            absent,
            List.of(),
            Math.min(soa.getTTL(), soa.getMinimum()),
            own.stale,
            Rr.of(soa),
            own.validUntil);
      }
      refers |= record.getType() == Type.NS;
    }
    // Filters and proxies may set neither flag, so only a reply that says nothing needs one.
    if (!absent && !reply.getHeader().getFlag(Flags.RA) && !reply.getHeader().getFlag(Flags.AA)) {
      throw unsound("it does not recurse for this island");
    } else if (refers && !absent) {
      throw unsound("it gave a referral");
    }
    checkDenial(absent, type, null);
    // A denial without an SOA has no TTL. It lasts as long as the name's records, if it has any.
    return new Part(
        absent, List.of(), type == Type.A ? 0 : WayOut.MAX_TTL_S, own.stale, null, own.validUntil);
  }

  /** An overridden name exists, so an override denies only types. */
  private void checkDenial(boolean absent, int type, @Nullable Rr soa) {
    if (!absent && OverrideFilter.mayDeny(zones, name, type, soa, wasOverridden)) {
      throw unsound("its denial may be that of this island's override");
    }
  }

  /** A resolver's TTLs count down, and would make every refresh a change, so all get the floor. */
  private Part answer(Message reply, int type) {
    SortedSet<Rr> records = new TreeSet<>();
    long ttlS = WayOut.MAX_TTL_S;
    for (org.xbill.DNS.Record record : reply.getSection(Section.ANSWER)) {
      if (record.getType() == type
          && record.getDClass() == DClass.IN
          && Name.of(record.getName()).equals(name)) {
        Rr kept = new Rr(name, type, way.minTtlS(), Rr.of(record).data());
        Admission.checkData(kept);
        records.add(kept);
        ttlS = Math.min(ttlS, record.getTTL());
      }
    }
    long validUntil =
        way.trustsAd() && reply.getHeader().getFlag(Flags.AD)
            ? Validation.endOf(reply, client.clock().millis())
            : ValidationMark.NEVER;
    return new Part(false, List.copyOf(records), ttlS, isStale(reply), null, validUntil);
  }

  /** Whether the resolver answered from its cache because it could not do better (RFC 8767). */
  private static boolean isStale(Message reply) {
    return reply.getOPT() != null
        && reply.getOPT().getOptions().stream()
            .anyMatch(
                option ->
                    option instanceof ExtendedErrorCodeOption error
                        && (error.getErrorCode() == ExtendedErrorCodeOption.STALE_ANSWER
                            || error.getErrorCode()
                                == ExtendedErrorCodeOption.STALE_NXDOMAIN_ANSWER));
  }
}
