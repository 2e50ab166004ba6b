package interisland.zone.file;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.Cbor;
import interisland.base.store.Folders;
import interisland.dns.Name;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An export's base survives the ways in which people save files, or its loss is named. */
class BaseTest {
  private static final Base BASE = new Base(-5, 0xabcdef0123456789L);
  private static final Base NEXT = new Base(12, 0x1234L);
  private static final String ZONE = "earth. 60 SOA ns a 7 1 1 1 1\nearth. 60 NS ns.test.\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "; interisland: base %s\n%s",
        "\uFEFF; interisland: base %s\n%s",
        "; interisland: base %s\r\n%s",
        "; interisland: base %s\r%s",
        "; interisland: base %s \t\n%s",
        "; Mine, not yours: é\n\n  ;;interisland:base\t%s ; do not touch\n%s",
        "; INTERISLAND: BASE %S (from Monday, café)\n%s",
        "; interisland: hidden\n; interisland: base %s\n%s",
        "%2$s; interisland: base %1$s",
        "; interisland: base %1$s\n%2$s; interisland: base %1$s\n"
      })
  void itIsReadAndMovedOnHoweverTheFileWasSaved(String layout, @TempDir Path folder)
      throws IOException {
    assertThat(baseOf(layout.formatted(BASE, ZONE))).isEqualTo(BASE);

    Path file = Files.writeString(folder.resolve("zone"), layout.formatted(BASE, ZONE));
    LoadedFiles comments = LoadedFiles.of(file);
    assertThat(comments.canMove()).isTrue();
    comments.moveTo(Name.of("earth."), BASE, NEXT);
    assertThat(file).content(UTF_8).isEqualTo(layout.formatted(NEXT, ZONE));
  }

  @Test
  void aMoveLeavesRecordsAndLinksAndTheModeAlone(@TempDir Path folder) throws IOException {
    String records = ZONE + ("t.earth. 60 TXT \"" + Base.MARK + BASE + "\"\n").repeat(1000);
    Path file = Files.writeString(folder.resolve("zone"), records + Base.MARK + BASE);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw----"));
    Path link = Files.createSymbolicLink(folder.resolve("link"), file);

    LoadedFiles.of(link).moveTo(Name.of("earth."), BASE, NEXT);

    assertThat(link).isSymbolicLink();
    assertThat(file).hasContent(records + Base.MARK + NEXT);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-rw----");
  }

  @Test
  void aFileThatChangesDuringItsLoadKeepsItsBase(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("zone"), Base.MARK + BASE + "\n" + ZONE);
    LoadedFiles comments = LoadedFiles.of(file);
    String other = Base.MARK + BASE + "\n" + ZONE + "a.earth. 60 TXT a\n";
    Files.writeString(file, other);

    assertThatThrownBy(() -> comments.moveTo(Name.of("earth."), BASE, NEXT))
        .hasMessageContaining("changed meanwhile");
    assertThat(file).hasContent(other);
    assertThat(Folders.list(folder)).containsExactly(file);
  }

  @Test
  void aReadOnlyBaseCannotMove(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("zone"), Base.MARK + BASE + "\n" + ZONE);
    Path outer = Files.writeString(folder.resolve("outer"), "$INCLUDE " + file + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
    assertThat(LoadedFiles.of(outer).canMove()).isFalse();
    assertThat(LoadedFiles.of(file).canMove()).isFalse();
  }

  @Test
  void zonesThatShareAFileEachFindTheirOwnLastLoadInIt(@TempDir Path folder) throws IOException {
    Path shared = Files.writeString(folder.resolve("shared"), "@ 60 TXT a");
    List<Name> zones = List.of(Name.of("earth."), Name.of("luna."));
    for (Name zone : zones) {
      Path file = folder.resolve(zone + "zone");
      Files.writeString(file, Base.MARK + BASE + "\n$INCLUDE shared\n");
      LoadedFiles.of(file).moveTo(zone, BASE, NEXT);
    }
    for (Name zone : zones) {
      assertThat(LoadedFiles.of(folder.resolve(zone + "zone")).seen(zone, NEXT).base())
          .isEqualTo(NEXT);
    }

    Files.writeString(shared, "@ 60 TXT a");
    assertThat(LoadedFiles.of(folder.resolve("luna.zone")).seen(zones.getLast(), NEXT))
        .isEqualTo(
            new LoadedFiles.Seen(
                BASE, shared.toRealPath() + " lacks the comment of the last load"));
  }

  @Test
  void aReadOnlyPartCountsAsTheOldestCopyOnceItHasChanged(@TempDir Path folder) throws IOException {
    Name zone = Name.of("earth.");
    Path part = Files.writeString(folder.resolve("part"), "@ 60 TXT a");
    Path file = Files.writeString(folder.resolve("zone"), Base.MARK + BASE + "\n$INCLUDE part\n");
    var readOnly = PosixFilePermissions.fromString("r--r--r--");
    Files.setPosixFilePermissions(part, readOnly);
    LoadedFiles.of(file).moveTo(zone, BASE, NEXT);
    assertThat(LoadedFiles.of(file).seen(zone, NEXT).base()).isEqualTo(NEXT);

    Files.delete(part);
    Files.setPosixFilePermissions(Files.writeString(part, "@ 60 TXT b"), readOnly);
    assertThat(LoadedFiles.of(file).seen(zone, NEXT).base()).isEqualTo(BASE);
  }

  @Test
  void aStoredBaseOfFormat7IsRead() {
    byte[] row = Cbor.encode(Map.of("serial", 12, "chain", 0x1234L, "copy", 0, "file", 7L));

    assertThat(Cbor.decode(row, Base.class)).isEqualTo(NEXT);
  }

  @Test
  void otherTextNamesNone() {
    assertThat(baseOf(ZONE)).isNull();
    assertThat(baseOf("; was interisland: base " + BASE + "\n" + ZONE)).isNull();
    assertThat(baseOf("; interisland: based on Monday's\n" + ZONE)).isNull();
    assertThat(baseOf(ZONE + "t.earth. 60 TXT \"" + Base.MARK + BASE + "\"")).isNull();
  }

  @Test
  void aDamagedCommentIsNamedWithItsLine() {
    assertThatThrownBy(() -> baseOf(ZONE + Base.MARK + "7-abcdef"))
        .hasMessageContainingAll("test:3", "'7-abcdef' is not a base", "or delete it");
    assertThatThrownBy(
            () ->
                ZoneFiles.parse(
                    ("\uFEFF" + Base.MARK + BASE + "\n" + ZONE).getBytes(UTF_16LE), "test"))
        .hasMessageContaining("not UTF-16");
  }

  @Test
  void soIsAMixtureOfTwoExports(@TempDir Path folder) throws IOException {
    String other = Base.MARK + new Base(9, 9) + "\n";
    assertThatThrownBy(() -> baseOf(Base.MARK + BASE + "\n" + ZONE + other))
        .hasMessageContaining("two bases");
    Files.writeString(folder.resolve("part"), other);
    Path file =
        Files.writeString(folder.resolve("all"), Base.MARK + BASE + "\n" + ZONE + "$INCLUDE part");
    assertThatThrownBy(() -> ZoneFiles.read(file)).hasMessageContaining("two bases");
  }

  private static @Nullable Base baseOf(String text) {
    return ZoneFiles.parseText(text.getBytes(UTF_8), "test").base();
  }
}
