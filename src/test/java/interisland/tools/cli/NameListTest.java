package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A list gives the names that its maker meant, or is refused with the line that is in doubt. */
class NameListTest {
  private final List<String> warnings = new ArrayList<>();
  private final Path file;

  NameListTest(@TempDir Path folder) {
    file = folder.resolve("names");
  }

  @Test
  void everyNameThatIsListedIsReadBack() throws IOException {
    List<Name> names = new ArrayList<>();
    for (int sign = 0; sign < 256; sign++) {
      for (String form :
          List.of("%s.", "%s.a.example.", "a%sb.example.", "9.0%s26.in-addr.arpa.", "1.%s.")) {
        names.add(Name.of(form.formatted("\\%03d".formatted(sign))));
      }
    }
    Stream.of(".", "192.168.1.1.", "1.5k.", "name.", "a.", "-.").map(Name::of).forEach(names::add);
    Files.write(file, names.stream().map(name -> NameList.line(name.toString())).toList());

    assertThat(NameList.read(file, warnings::add)).isEqualTo(names.stream().distinct().toList());
    assertThat(warnings).isEmpty();
    assertThat(NameList.line("_25._tcp.mx-1.example.")).isEqualTo("_25._tcp.mx-1.example.");
  }

  @Test
  void anApostropheInsideANameIsNoQuote() throws IOException {
    Files.writeString(file, "Bob's\\032Printer._ipp._tcp.far.earth.\n'www.far.earth'\n");
    assertThat(NameList.read(file, warnings::add))
        .containsExactly(
            Name.of("bob's\\032printer._ipp._tcp.far.earth."), Name.of("www.far.earth."));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s\n%s\n%1$s",
        "\ufeff# Before conjunction\r\n\r\n%S\r\n%s. AAAA # mail\r\n",
        "%s#one\r%s\u00a0\r",
        "%s  shop.example.  exists  today\n%s. 300 IN CNAME target.example.",
        "%s, %s",
        "    412 %s\n     37 %s\n",
        "1,234\t%s\t12.5%%\n1.2k\t%s\t0.3ms\n",
        "1. %s\n2) %s",
        "- %s\n* %s",
        "1,%s\r\n2,%s\r\n,,\r\n",
        "#N/A,%s\n#DIV/0!,%s",
        "Rank;Domain\n1;%s\n2;%s",
        "\"Domain\",\"Hits\"\n\"%s\",\"1,234\"\n\"%s\",\"7\"",
        "GlobalRank,TldRank,Domain,TLD,IDN_Domain\n1,1,%1$s,example,%1$s\n2,2,%2$s,cn,%2$s",
        "| count | query_name |\n|---|---|\n| 9 | %s |\n| 8 | %s |",
        "[\n  \"%s\",\n  \"%s\"\n]",
        "127.0.0.1 localhost\nfe00::0 ip6-localnet\n10.0.0.1\t%s www %s",
        "2001:db8::a %s\nfe80::1%%eth0 %s",
        "origin,rank\nhttps://%s,1000\nhttp://me:secret@%s:8080/a,b.html?from=x.example#top",
        "https://%s/,https://%s/",
        "%s:443\n%s/index.html",
        "Jan 10 04:31:30 dnsmasq[12]: query[A] %s from 10.0.0.1\nJan 10 04:31:30 dnsmasq[12]: forwarded %s to ::1",
        "10-Jan-2027 04:31:30.123 client @0x7f 10.0.0.1#53 (%1$s): query: %1$s IN A +E(0) (10.0.0.2)\nclient 2001:db8::a#53: query: %2$s IN MX",
        "[1800000000] unbound[1:0] info: 10.0.0.1 %s. A IN\n2027-01-10T04:31:30.123Z 10.0.0.1 AAAA %s",
      })
  void theNamesAreFound(String layout) throws IOException {
    assertThat(read(layout.formatted("www.shop.example", "163.cn")))
        .containsExactly("www.shop.example.", "163.cn.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_ldap._tcp.earth.",
        "4.3.2.10.in-addr.arpa.",
        "my\\032printer._ipp._tcp.earth.",
        "xn--bcher-kva.example.",
        "name.",
        "."
      })
  void anUnusualNameStaysAsItIs(String name) throws IOException {
    assertThat(read(name + "\n 12 " + name)).containsExactly(name);
    assertThat(warnings).isEmpty();
  }

  @Test
  void aWordThatMayNotBeMeantSoIsPointedOut() throws IOException {
    assertThat(read("name\nearth SOA\n3 wpad\n10.0.0.1 barn")).containsExactly("earth.", "wpad.");
    assertThat(warnings)
        .satisfiesExactly(
            title -> assertThat(title).contains("names:1:", "'name'", "title"),
            word -> assertThat(word).contains("names:2:", "'earth'", "top-level"),
            alias -> assertThat(alias).contains("names:4:", "left out 'barn'"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "412 | found no domain name",
        "192.0.2.1 | found no domain name",
        "https://192.0.2.1/index.html | found no domain name",
        "Jan 10 04:31:30 dnsmasq[12]: started, version 2.90 | found no domain name",
        "Jan 10 04:31:30 gw.lan dnsmasq[12]: query[A] a.example from ::1 | gw.lan. or a.example.",
        "7 b\u00fccher.example | xn--",
        "laptop.lan,a.example,MX | laptop.lan. or a.example.",
        "laptop.lan A a.example | laptop.lan. or a.example.",
        "gw.lan dnsmasq[1]: query[MX] a.example | gw.lan. or a.example.",
        "*.cdn.example | subscribe",
        "ann@shop.example | is not a domain name",
        "address=/ads.example/0.0.0.0 | is not a domain name",
        "2 www..example | not a domain name",
      })
  void aLineInDoubtIsRefused(String line, String cause) {
    assertThatThrownBy(() -> read("fine.example\n" + line))
        .isInstanceOf(Refusal.class)
        .hasMessageContainingAll("names:2:", cause);
  }

  @Test
  void soIsUtf16() throws IOException {
    Files.writeString(file, "\ufeffa.example\n", UTF_16LE);
    assertThatThrownBy(() -> NameList.read(file, warnings::add)).hasMessageContaining("UTF-8");
  }

  private List<String> read(String text) throws IOException {
    return NameList.read(Files.writeString(file, text), warnings::add).stream()
        .map(Name::toString)
        .toList();
  }
}
