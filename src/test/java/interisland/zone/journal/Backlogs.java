package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.xbill.DNS.Type;
import tools.jackson.databind.json.JsonMapper;

/** Backlogs of different shapes, for {@link EncodingSizes}. */
public final class Backlogs {
  /** One serial. */
  public record Change(Name apex, List<Rr> deletes, List<Rr> adds) {}

  public record Backlog(List<Zone> zones, Stream<Change> changes) {}

  private record Line(String zone, List<String> delete, List<String> add) {}

  private static final List<String> ROLES =
      List.of("www", "mail", "vpn", "db", "cam", "pump", "door", "lab", "rover", "ns2");

  private final Random random = new Random(7);

  /** A folder with {@code earth.zone} and {@code edits.jsonl}. */
  static Backlog read(Path folder) throws IOException {
    JsonMapper json = new JsonMapper();
    return new Backlog(
        List.of(ZoneFiles.read(folder.resolve("earth.zone"))),
        Files.readAllLines(folder.resolve("edits.jsonl")).stream()
            .map(text -> json.readValue(text, Line.class))
            .map(
                line ->
                    new Change(
                        Name.of(line.zone()),
                        line.delete().stream().map(RecordText::parse).toList(),
                        line.add().stream().map(RecordText::parse).toList())));
  }

  /** 40,000 zones of ten hosts, and 200,000 serials that each move one. */
  public Backlog smallZones() {
    List<Zone> zones = new ArrayList<>();
    List<Rr> hosts = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      Name apex = Name.of(word() + i + ".earth.");
      int network = random.nextInt() & ~0xff;
      List<Rr> records =
          ROLES.stream()
              .map(role -> address(Name.of(role + "." + apex), network + random.nextInt(256)))
              .toList();
      hosts.addAll(records);
      zones.add(zone(apex, records));
    }
    return new Backlog(
        zones,
        IntStream.range(0, 200_000)
            .mapToObj(
                _ -> {
                  int index = random.nextInt(hosts.size());
                  Rr old = hosts.get(index);
                  hosts.set(index, address(old.owner(), value(old) ^ (1 + random.nextInt(255))));
                  return new Change(old.owner().parent(), List.of(old), List.of(hosts.get(index)));
                }));
  }

  /** Two million serials of one edit: leases that come and go over 200,000 numbered hosts. */
  Backlog leases() {
    Name apex = Name.of("dhcp.earth.");
    Rr[] held = new Rr[200_000];
    return new Backlog(
        List.of(zone(apex, List.of())),
        IntStream.range(0, 2_000_000)
            .mapToObj(
                _ -> {
                  int host = random.nextInt(held.length);
                  Rr old = held[host];
                  held[host] =
                      old == null
                          ? address(
                              Name.of("host-" + host + "." + apex),
                              0x0a000000 + random.nextInt(1 << 18))
                          : null;
                  return old == null
                      ? new Change(apex, List.of(), List.of(held[host]))
                      : new Change(apex, List.of(old), List.of());
                }));
  }

  /** One transaction of 2.4 million edits: every host moves to another network. */
  Backlog renumbering() {
    Name apex = Name.of("plant.earth.");
    List<Rr> old =
        IntStream.range(0, 1_200_000)
            .mapToObj(i -> address(Name.of("sensor" + i + "." + apex), 0x0a000000 + i))
            .toList();
    return new Backlog(
        List.of(zone(apex, old)),
        Stream.of(
            new Change(
                apex,
                old,
                old.stream()
                    .map(record -> address(record.owner(), value(record) + 0x5a400000))
                    .toList())));
  }

  /** 100,000 serials that each replace one of 20,000 random keys in TXT. */
  Backlog keys() {
    Name apex = Name.of("keys.earth.");
    List<Rr> held =
        new ArrayList<>(
            IntStream.range(0, 20_000)
                .mapToObj(i -> key(Name.of("s1._domainkey." + word() + i + "." + apex)))
                .toList());
    return new Backlog(
        List.of(zone(apex, held)),
        IntStream.range(0, 100_000)
            .mapToObj(
                _ -> {
                  int index = random.nextInt(held.size());
                  Rr old = held.set(index, key(held.get(index).owner()));
                  return new Change(apex, List.of(old), List.of(held.get(index)));
                }));
  }

  private Rr key(Name owner) {
    byte[] key = new byte[162];
    random.nextBytes(key);
    return RecordText.parse(
        owner
            + " 3600 IN TXT \"v=DKIM1; k=rsa; p="
            + Base64.getEncoder().encodeToString(key)
            + "\"");
  }

  private String word() {
    return Long.toString(random.nextLong(1L << 30), 36);
  }

  private static Rr address(Name owner, int value) {
    return new Rr(owner, Type.A, 300, new ByteWriter().u32(value).toBytes());
  }

  private static int value(Rr address) {
    return new ByteReader(address.data()).u32();
  }

  private static Zone zone(Name apex, List<Rr> records) {
    ZoneBuilder builder = new ZoneBuilder(apex);
    builder.add(
        RecordText.parse(apex + " 3600 IN SOA ns.earth. admin.earth. 1 3600 600 2419200 300"));
    builder.add(RecordText.parse(apex + " 3600 IN NS ns.earth."));
    records.forEach(builder::add);
    return builder.finish();
  }
}
