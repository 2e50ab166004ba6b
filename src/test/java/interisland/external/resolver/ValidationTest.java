package interisland.external.resolver;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.xfr.ScriptedDialer;
import interisland.external.xfr.Server;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Query;
import interisland.zone.lookup.Responder;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.RRSIGRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** A reply has AD exactly when each of its sets was validated, by signatures that still hold. */
class ValidationTest extends WayOutRig {
  private static final String WWW = "www.earth.";
  private static final String ALIAS = "alias.earth.";

  /** Names with a type, whose replies lack AD. */
  private final Set<String> unsigned = new HashSet<>();

  private final long began = world.clock.now();

  /** By type. With 0 the resolver shows no signature. */
  private IntToLongFunction expiry = _ -> began + 30 * DAY_MS;

  private boolean filtersAaaa;

  @BeforeEach
  void trust() {
    trust(true, BOUND_MS);
  }

  @Test
  void eachTypeLosesAdWhenItsOwnSignatureExpires() {
    expiry = type -> began + (type == Type.MX ? 200_000 : 3 * BOUND_MS);
    fetch(mars, WWW);
    assertThat(validated(WWW)).containsExactly("A", "AAAA", "MX", "CNAME");

    broken.add(WWW);
    world.scheduler.runFor(200_000);
    assertThat(validated(WWW)).containsExactly("A", "AAAA", "CNAME");
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(answer(WWW, Type.A).stale()).isTrue();
    assertThat(validated(WWW)).containsExactly("A", "AAAA", "CNAME");
    world.scheduler.runFor(BOUND_MS);
    assertThat(validated(WWW)).isEmpty();
  }

  @Test
  void withNoSignatureSeenAdLastsUntilTheAnswerIsStale() {
    expiry = _ -> 0;
    fetch(mars, WWW);
    assertThat(validated(WWW)).hasSize(4);
    assertThat(Objects.requireNonNull(held().verdict(Name.of(WWW))).records())
        .as("the mark that 0.7 writes and reads")
        .contains(Verdict.confirmedAt(Name.of(WWW), Verdict.AUTHENTIC, 0));
    broken.add(WWW);
    world.scheduler.runFor(2 * BOUND_MS);
    assertThat(validated(WWW)).isEmpty();
  }

  @Test
  void onceAQueryForSignaturesIsLostNamesWaitForNoneUntilOneIsAnswered() {
    expiry = _ -> began + BOUND_MS / 2;
    dialer.hangs = ValidationTest::wantsProof;
    String ticket = mars.ask(WWW);
    world.scheduler.runFor(7000);
    dialer.timeOut(1);
    fetch(mars, "other.earth.");
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(validated(WWW)).hasSize(4);

    dialer.hangs = _ -> false;
    world.scheduler.runFor(BOUND_MS / 2);
    assertThat(validated(WWW)).isEmpty();
  }

  @Test
  void aFilteredTypeStaysFilteredAndTakesAdFromNoOther() {
    filtersAaaa = true;
    publish("www.earth. 5 IN A 10.0.0.1", "www.earth. 5 IN AAAA 2001:db8::1");
    fetch(mars, WWW);
    assertThat(status(WWW, Type.AAAA)).isEqualTo(Status.NODATA);
    assertThat(validated(WWW)).containsExactly("A", "MX", "CNAME");
    assertThat(Objects.requireNonNull(held().verdict(Name.of(WWW))).records())
        .as("0.7 would take this mark for every type")
        .noneMatch(ValidationTest::isForWholeName);
  }

  @Test
  void aTypeThatFailsKeepsItsOwnValidationWhileTheResolverIsTrusted() {
    unsigned.add(WWW + "AAAA");
    fetch(mars, WWW);
    broken.addAll(List.of(WWW + "AAAA", WWW + "MX"));
    world.scheduler.runFor(300_000);
    assertThat(validated(WWW)).containsExactly("A", "MX", "CNAME");
    trust(false, BOUND_MS);
    world.scheduler.runFor(300_000);
    assertThat(validated(WWW)).isEmpty();
  }

  @Test
  void aSignedAliasOfAnUnsignedHostHasAdForItselfAlone() {
    publish("alias.earth. 5 IN CNAME www.earth.", "www.earth. 5 IN A 10.0.0.1");
    unsigned.addAll(List.of(ALIAS + "A", WWW + "A", WWW + "AAAA", WWW + "MX"));
    fetch(mars, ALIAS);
    assertThat(validated(ALIAS)).containsExactly("CNAME");

    broken.add(ALIAS + "CNAME");
    world.scheduler.runFor(300_000);
    assertThat(validated(ALIAS)).containsExactly("CNAME");

    publish("alias.earth. 5 IN CNAME other.earth.", "other.earth. 5 IN A 10.0.0.2");
    world.scheduler.runFor(300_000);
    assertThat(answer(ALIAS, Type.A).toString()).contains("other.earth.");
    assertThat(validated(ALIAS)).isEmpty();
  }

  @Test
  void signingAnewForEveryQueryIsNoChange() {
    expiry = _ -> world.clock.now() + DAY_MS;
    fetch(mars, WWW);
    Rr soa = held().soa();
    world.scheduler.runFor(DAY_MS / 8);
    assertThat(held().soa()).isEqualTo(soa);

    expiry = _ -> began + DAY_MS / 4;
    world.scheduler.runFor(DAY_MS / 8);
    assertThat(validated(WWW)).isEmpty();
  }

  @Test
  void anIdleNameGetsNewSignaturesBeforeItsOwnExpire() {
    trust(true, 2 * DAY_MS);
    expiry = _ -> world.clock.now() + 3_600_000;
    fetch(mars, WWW);
    for (int i = 0; i < 72; i++) {
      world.scheduler.runFor(600_000);
      assertThat(validated(WWW)).hasSize(4);
    }
  }

  @Test
  void aSetsExpiredSignatureCountsOnlyIfItHasNoOther() {
    Message reply = new Message();
    org.xbill.DNS.Name owner = Name.of(WWW).toDnsjava();
    long now = 5000;
    for (long end : List.of(9000L, 1000L, 7000L)) {
      reply.addRecord(signature(owner, Type.A, end), Section.ANSWER);
    }
    reply.addRecord(signature(owner, Type.NS, 6000), Section.AUTHORITY);
    assertThat(Validation.endOf(reply, now)).isEqualTo(7000);
    reply.addRecord(signature(owner, Type.NSEC, 2000), Section.AUTHORITY);
    assertThat(Validation.endOf(reply, now)).isEqualTo(2000);
  }

  @Override
  Message resolve(Message request) {
    org.xbill.DNS.Name name = request.getQuestion().getName();
    int type = request.getQuestion().getType();
    boolean wantsProof = wantsProof(request);
    // Like BIND's filters, this one spares a client that could notice it.
    if (filtersAaaa && type == Type.AAAA && !wantsProof) {
      return ScriptedDialer.reply(request, Rcode.NOERROR, List.of());
    }
    Message reply = super.resolve(request);
    if (!unsigned.contains(name + Type.string(type))) {
      reply.getHeader().setFlag(Flags.AD);
      long end = expiry.applyAsLong(type);
      boolean denies = reply.getSection(Section.ANSWER).isEmpty();
      if (wantsProof && end != 0) {
        reply.addRecord(
            signature(name, denies ? Type.NSEC : type, end),
            denies ? Section.AUTHORITY : Section.ANSWER);
      }
    }
    return reply;
  }

  private static boolean wantsProof(Message request) {
    return request.getOPT() != null && (request.getOPT().getFlags() & ExtendedFlags.DO) != 0;
  }

  private static RRSIGRecord signature(org.xbill.DNS.Name owner, int type, long end) {
    Instant expires = Instant.ofEpochMilli(end);
    return new RRSIGRecord(
        owner, DClass.IN, 5, type, 15, 5, expires, Instant.EPOCH, 1, owner, new byte[1]);
  }

  private static boolean isForWholeName(Rr record) {
    return record.type() == Verdict.CONFIRMED_AT
        && Verdict.confirmedType(record.data(), 0) == Verdict.AUTHENTIC;
  }

  private void trust(boolean trusts, long boundMs) {
    var server = new Server("192.0.2.53", 53, null);
    var way = new WayOut(APEX, server, boundMs, 60, 100, List.of(Type.AAAA, Type.MX));
    earth.replica.await(
        earth.replica.state.propose(new OutsideCommand.Open(way.trustingAd(trusts))));
  }

  private Zone held() {
    return Objects.requireNonNull(mars.zones.snapshot().get(APEX));
  }

  /** The types for which a host on Mars gets AD. */
  private List<String> validated(String name) {
    return List.of("A", "AAAA", "MX", "CNAME").stream()
        .filter(type -> hasAd(name, Type.value(type)))
        .toList();
  }

  private boolean hasAd(String name, int type) {
    Message request =
        Message.newQuery(
            org.xbill.DNS.Record.newRecord(Name.of(name).toDnsjava(), type, DClass.IN));
    request.getHeader().setFlag(Flags.AD);
    byte[] wire = request.toWire();
    Query query = new Query();
    assertThat(query.parse(wire, 0, wire.length, false)).isEqualTo(Query.Kind.PLAIN);
    Responder responder = new Responder();
    assertThat(responder.respond(mars.zones.snapshot(), query, world.clock.now()))
        .isIn(Responder.Outcome.ANSWERED, Responder.Outcome.STALE);
    try {
      return new Message(responder.toBytes()).getHeader().getFlag(Flags.AD);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
