package interisland.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Refusal;
import interisland.tools.lab.Shell;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xbill.DNS.Type;

/** BIND's named-compilezone makes the same records of the same text. */
class BindReadsAlikeIT {
  private static final Name APEX = Name.of("earth.");
  private static final String HEAD =
      "$ORIGIN earth.\n$TTL 60\n@ SOA ns.example. admin 1 2 3 4 5\n@ NS ns.example.\n";

  private final RandomRecords records = new RandomRecords(new Random(Long.getLong("seed", 1)));

  @TempDir Path folder;

  @Test
  void typedRecordsOfEveryType() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int type : RandomRecords.TYPES) {
      for (int i = 0; i < 100 && type != Type.SOA; i++) {
        lines.add(owner(lines.size()) + " " + Rdata.typeName(type) + " " + records.text(type));
      }
    }
    assertReadAlike(lines);
  }

  @Test
  void whateverDamagedDataIsAdmitted() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int type : RandomRecords.TYPES) {
      for (int i = 0; i < 1000 && type != Type.SOA; i++) {
        Rr record = records.damaged(records.next(owner(lines.size()), type, 60));
        try {
          Admission.check(APEX, record);
          lines.add(record.toString());
        } catch (Refusal refused) {
          assertThat(refused).hasMessageStartingWith(record.owner().toString());
        }
      }
    }
    assertReadAlike(lines);
  }

  @Test
  void generatedRecords() throws IOException {
    assertReadAlike(
        """
        $GENERATE 1-3 x$ TXT "bay$"
        $GENERATE 1-3 y$ TXT "bay $ \\"a $$ b\\" \\$"
        $GENERATE 0-300/7 ${0,3,n}.n 5 IN PTR h${-0,4,X}.${10,0,o}
        $GENERATE 250-260 ${0,4,N}m MX "$ mail${-250}"
        $GENERATE 1-2 ${0,0,n}.s SRV "0 0 ${8000} h${1,3}"
        $GENERATE 1-2 d${-5,3} AAAA ::${255,0,x}
        "q" A 192.0.2.1
        """
            .lines()
            .toList());
  }

  /** A hash, which an NSEC3 needs and other types do not mind. */
  private static Name owner(int index) {
    return Name.of("%032d.earth.".formatted(index));
  }

  private void assertReadAlike(List<String> lines) throws IOException {
    Zone zone = ZoneFiles.parse(HEAD + String.join("\n", lines), "z");
    Set<Rr> ours = new TreeSet<>();
    zone.names().forEach(name -> ours.addAll(zone.at(name)));
    ours.removeAll(zone.at(APEX));
    List<String> binds = compiled(ours.stream().map(BindReadsAlikeIT::inDigits).toList());
    assertThat(binds).hasSameSizeAs(ours);
    assertSame(compiled(ours.stream().map(Rr::toString).toList()), binds);
    assertSame(parsed(compiled(lines)), List.copyOf(ours));
    assertSame(parsed(binds), List.copyOf(ours));
  }

  private static <T> void assertSame(List<T> these, List<T> those) {
    for (int i = 0; i < Math.min(these.size(), those.size()); i++) {
      assertThat(these.get(i)).isEqualTo(those.get(i));
    }
    assertThat(these.size()).isEqualTo(those.size());
  }

  private static List<Rr> parsed(List<String> lines) {
    return lines.stream().map(RecordText::parse).sorted().toList();
  }

  private static String inDigits(Rr record) {
    return "%s %d TYPE%d \\# %d %s"
        .formatted(
            record.owner(),
            record.ttl(),
            record.type(),
            record.data().length,
            HexFormat.of().formatHex(record.data()));
  }

  private List<String> compiled(List<String> lines) throws IOException {
    Path in = Files.writeString(folder.resolve("in"), HEAD + String.join("\n", lines) + "\n");
    Path out = folder.resolve("out");
    var run =
        Shell.run(
            "named-compilezone", "-i", "none", "-k", "ignore", "-m", "ignore", "-o", out, APEX, in);
    List<String> faults =
        run.out()
            .lines()
            .filter(line -> line.contains(in + ":") && line.startsWith("dns_"))
            .limit(8)
            .map(
                line ->
                    line
                        + "\n"
                        + lines.get(
                            Integer.parseInt(line.replaceFirst(".*/in:(\\d+):.*", "$1")) - 5))
            .toList();
    assertThat(faults).isEmpty();
    var _ = run.ok();
    return Files.readAllLines(out).stream()
        .filter(line -> !line.startsWith(APEX.toString()) && !line.startsWith(";"))
        .toList();
  }
}
