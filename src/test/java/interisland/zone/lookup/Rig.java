package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Rr;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.ZoneTables;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Type;

/** Zones from text and a responder, with dnsjava as the independent client. */
final class Rig {
  static final long NOW = 1_000_000_000;
  static final long STALE_AFTER_MS = 100_000;
  static final Head HEAD = new Head(1, 1, new byte[0], new byte[0]);
  static final ZoneInfo INFO = new ZoneInfo("earth", STALE_AFTER_MS, NOW);

  final ZoneTables tables = new ZoneTables();
  final List<Long> used = new ArrayList<>();
  final Responder responder = new Responder(used::add);
  final Query query = new Query();
  long now = NOW;
  Responder.Outcome outcome;

  Zone load(String text) {
    Zone zone = ZoneFiles.parse(text, "test");
    tables.install(zone, INFO, HEAD);
    return zone;
  }

  /** Loads records under an apex that has an SOA and an NS. */
  Zone zone(String apex, int serial, String records) {
    return load(
        "$ORIGIN %s\n$TTL 600\n@ SOA ns admin %d 1 1 1 300\n@ NS ns\n%s"
            .formatted(apex, serial, records));
  }

  static Message question(String name, String type, boolean recursive) {
    Message message =
        Message.newQuery(
            org.xbill.DNS.Record.newRecord(
                Name.fromConstantString(name), RecordText.type(type), DClass.IN));
    if (!recursive) {
      message.getHeader().unsetFlag(Flags.RD);
    }
    return message;
  }

  Message ask(String name, String type) {
    return send(question(name, type, true), false);
  }

  /** Gives null for a miss. */
  Message send(Message message, boolean tcp) {
    byte[] wire = message.toWire();
    assertThat(query.parse(wire, 0, wire.length, tcp)).isEqualTo(Query.Kind.PLAIN);
    outcome = responder.respond(tables.snapshot(), query.copy(), now);
    return outcome == Responder.Outcome.MISS ? null : reply();
  }

  Message reply() {
    try {
      Message reply = new Message(responder.toBytes());
      assertThat(reply.numBytes()).isEqualTo(responder.length());
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static List<String> section(Message reply, int section) {
    return reply.getSection(section).stream()
        .filter(record -> record.getType() != Type.OPT)
        .map(record -> Rr.of(record).toString())
        .toList();
  }
}
