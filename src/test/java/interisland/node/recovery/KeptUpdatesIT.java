package interisland.node.recovery;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.tools.client.ApiClient;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import interisland.zone.file.Base;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No load undoes an update that its file has not seen, unless that very load is forced. */
class KeptUpdatesIT {
  private static final String LAPTOP = "laptop.farm.earth.";
  private static final String BARN = "barn A 10.0.0.1";

  private @Nullable String printedBase;

  @Test
  void aLoadThatWouldUndoAnUpdateIsRefusedWhateverItsSerial() throws Exception {
    try (Drill drill = Drill.alone("load-undoes", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, "silo A 10.0.0.2")).ok();
      lab.command("zone", "load", farm(drill, 2, BARN)).ok();
      drill.add("earth-1", LAPTOP);
      lab.command("update", "--zone=farm.earth.", "--delete=barn.farm.earth. 60 A 10.0.0.1").ok();

      for (int serial : new int[] {4, 100}) {
        assertThat(lab.command("zone", "load", farm(drill, serial, BARN)).err())
            .contains("names no base", "last at serial 4", "delete 1 records and add 1");
      }
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");

      String stale = lab.command("zone", "export", "farm.earth.").ok();
      drill.add("earth-1", "tablet.farm.earth.");
      assertThat(lab.command("zone", "load", save(drill, stale)).err())
          .contains("base is from serial 4", "at serial 5");

      lab.command("zone", "load", farm(drill, 200, BARN, "laptop A 10.9.9.9"), "--force").ok();
      assertThat(lab.command("zone", "load", farm(drill, 201)).err()).contains("names no base");
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");
    }
  }

  @Test
  void anUpdateThatOneLoadKeptIsStillGuardedFromTheNext() throws Exception {
    try (Drill drill = Drill.alone("load-after-load", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String export = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", Files.writeString(drill.file("same"), export)).ok();
      Path edited = Files.writeString(drill.file("edited"), export + "a.farm.earth. 60 TXT a\n");
      lab.command("zone", "load", edited).ok();

      assertThat(lab.command("zone", "load", farm(drill, 100, BARN)).err())
          .contains("names no base");
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");
    }
  }

  @Test
  void soIsOneThatMayBecauseARestoreHasCutTheHistoryShort() throws Exception {
    try (Drill drill = Drill.alone("load-after-restore", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      restore(drill);

      assertThat(lab.command("zone", "load", farm(drill, 2_000_000_000, BARN)).err())
          .contains("names no base");
      String export = lab.command("zone", "export", "farm.earth.").ok();
      Path edited = Files.writeString(drill.file("edited"), export + "a.farm.earth. 60 TXT a\n");
      lab.command("zone", "load", edited).ok();
      assertThat(lab.command("zone", "load", farm(drill, 2_000_000_000, BARN)).err())
          .contains("names no base");
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");

      lab.command("zone", "load", farm(drill, 1, BARN), "--force").ok();
      assertThat(lab.command("zone", "load", farm(drill, 2_000_000_001)).err())
          .contains("names no base");
    }
  }

  @Test
  void anExportIsLoadedAgainAndAgainHoweverItIsSavedOrSigned() throws Exception {
    try (Drill drill = Drill.alone("load-by-base", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String export = lab.command("zone", "export", "farm.earth.").ok();
      String saved = "\uFEFF" + export.replace(" 2 600 ", " 10 600 ").replace("\n", "\r\n");
      assertThat(lab.command("zone", "load", save(drill, saved)).ok()).contains("serial 10");

      String base = export.lines().findFirst().orElseThrow().substring(Base.MARK.length());
      Path signed =
          save(drill, export.replace(Base.MARK + base, "").replace(" 2 600 ", " 11 600 "));
      assertThat(lab.command("zone", "load", signed).err()).contains("signer", "--base");
      assertThat(lab.command("zone", "load", signed, "--base=2").err()).contains("not a base");
      assertThat(lab.command("zone", "load", signed, "--base", base).ok()).contains("serial 11");

      lab.command("zone", "remove", "farm.earth.").ok();
      lab.command("zone", "add", save(drill, export)).ok();
      assertThat(lab.command("zone", "load", farm(drill, 100)).err()).contains("names no base");
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");
    }
  }

  @Test
  void aZoneThatIsKeptInFilesTakesNoUpdateAndAnyFileOnceOneHasHadItsUpdates() throws Exception {
    try (Drill drill = Drill.alone("no-updates", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      lab.command("zone", "set", "farm.earth.", "--no-updates").ok();
      assertThat(lab.command("update", "--zone=farm.earth.", "--add=a.farm.earth. 60 TXT a").err())
          .contains("takes no updates");
      assertThat(lab.command("zone", "load", farm(drill, 8, BARN)).err()).contains("may undo");
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");
      lab.command("zone", "load", farm(drill, 9, "silo A 10.0.0.2"), "--force").ok();
      lab.command("zone", "load", farm(drill, 10, BARN)).ok();

      lab.command("zone", "set", "farm.earth.", "--updates").ok();
      lab.command("zone", "load", farm(drill, 11)).ok();
      drill.add("earth-1", LAPTOP);
      assertThat(lab.command("zone", "load", farm(drill, 20)).err()).contains("names no base");
    }
  }

  @Test
  void aZoneThatCameWithTheIslandIsGuardedFromALoadAfterARestore() throws Exception {
    try (Drill drill = Drill.alone("formed-then-restored", 1)) {
      RunningLab lab = drill.lab();
      String file =
          "$ORIGIN earth.\n$TTL 60\n@ SOA ns ops 2140000000 600 60 3600 60\n@ NS ns.test.\n";
      drill.add("earth-1", "laptop.earth.");
      restore(drill);

      Path edited = Files.writeString(drill.file("edited"), file);
      assertThat(lab.command("zone", "load", edited).err()).contains("names no base");
      assertThat(drill.outcome("earth-1", "laptop.earth.")).isEqualTo("ok");
    }
  }

  @Test
  void refusingUpdatesLetsThroughOnlyAFileThatUndoesNoEarlierOne() throws Exception {
    try (Drill drill = Drill.alone("earlier-updates", 1)) {
      RunningLab lab = drill.lab();
      String pump = "pump A 10.0.0.3";
      lab.command("zone", "add", farm(drill, 1, BARN, "silo A 10.0.0.2")).ok();
      lab.command("update", "--zone=farm.earth.", "--delete=barn.farm.earth. 60 A 10.0.0.1").ok();
      lab.command("update", "--zone=farm.earth.", "--add=pump.farm.earth. 60 A 10.0.0.3").ok();
      for (String order : List.of("--no-updates", "--updates", "--no-updates")) {
        lab.command("zone", "set", "farm.earth.", order).ok();
        assertThat(lab.command("zone", "load", farm(drill, 10)).err()).contains("may undo");
        assertThat(lab.command("zone", "load", farm(drill, 10, BARN, pump)).err())
            .contains("may undo");
      }

      lab.command("zone", "load", farm(drill, 10, pump)).ok();
      restore(drill);
      lab.command("zone", "load", farm(drill, exportedSerial(lab) + 1)).ok();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTwoExportsThatWereGivenOneSerialOnlyTheFirstIsLoaded(boolean updated) throws Exception {
    try (Drill drill = Drill.alone("two-exports-" + updated, 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      if (updated) {
        drill.add("earth-1", LAPTOP);
      }
      String export = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, export, 3, "alpha")).ok();

      assertThat(lab.command("zone", "load", edited(drill, export, 3, "beta")).err())
          .contains("may lack another load");
      assertThat(drill.outcome("earth-1", "alpha.farm.earth.")).isEqualTo("ok");
      String fresh = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, fresh, 3, "beta")).ok();
    }
  }

  @Test
  void anExportIsStaleWhateverItsSerialOnceALaterOneOrAForcedFileIsLoaded() throws Exception {
    try (Drill drill = Drill.alone("later-export", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String first = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, first, 3, "alpha")).ok();
      String second = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, second, 4, "beta")).ok();

      assertThat(lab.command("zone", "load", edited(drill, first, 100, "alpha")).err())
          .contains("another file has since");
      lab.command("zone", "load", farm(drill, 5, BARN), "--force").ok();
      assertThat(lab.command("zone", "load", edited(drill, second, 100, "beta")).err())
          .contains("another file has since");
    }
  }

  @Test
  void theUpdatesThatAnExportOfAnEarlierLifeBringsAreGuarded() throws Exception {
    try (Drill drill = Drill.alone("earlier-life", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String export = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "remove", "farm.earth.").ok();
      lab.command("zone", "add", farm(drill, 10)).ok();
      assertThat(lab.command("zone", "load", edited(drill, export, 11, "alpha")).err())
          .contains("may be a copy");
      lab.command("zone", "load", edited(drill, export, 11, "alpha"), "--force").ok();

      assertThat(lab.command("zone", "load", farm(drill, 12)).err()).contains("names no base");
      assertThat(drill.outcome("earth-1", LAPTOP)).isEqualTo("ok");
    }
  }

  @Test
  void anIslandThatIsFormedFromAnExportKeepsItsBase(@TempDir Path folder) throws Exception {
    String zone = "$ORIGIN earth.\n$TTL 60\n@ SOA ns ops %d 600 60 3600 60\n@ NS ns.test.\n";
    String export = Base.MARK + "4-0123456789abcdef\n" + zone.formatted(4) + "laptop A 10.0.0.7\n";
    Path file = Files.writeString(folder.resolve("earth.zone"), export);
    String island = "[islands.earth]\nnodes=1\nsuffixes=['earth.']\nzones=['%s']\n".formatted(file);
    try (Drill drill = new Drill(RunningLab.up("formed-from-export", island))) {
      assertThat(drill.lab().command("zone", "load", save(drill, zone.formatted(100))).err())
          .contains("names no base");
      String fresh = drill.lab().command("zone", "export", "earth.").ok();
      drill.lab().command("zone", "load", save(drill, fresh + BARN + "\n")).ok();
      assertThat(drill.outcome("earth-1", "laptop.earth.")).isEqualTo("ok");
    }
  }

  @Test
  void aSecondExportOfOneVersionIsRefusedThoughItsSerialIsHigher() throws Exception {
    try (Drill drill = Drill.alone("higher-copy", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String export = lab.command("zone", "export", "farm.earth.").ok();
      String other = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, export, 3, "alpha")).ok();
      var _ = lab.command("zone", "load", edited(drill, other, 4, "beta"));
      assertThat(drill.outcome("earth-1", "alpha.farm.earth.")).isEqualTo("ok");
    }
  }

  @Test
  void soIsOneThatSharesAnAdditionWithTheFirst() throws Exception {
    try (Drill drill = Drill.alone("shared-addition", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      String pump = "pump.farm.earth. 60 A 10.0.0.3\n";
      String export = lab.command("zone", "export", "farm.earth.").ok() + pump;
      String other = lab.command("zone", "export", "farm.earth.").ok() + pump;
      lab.command("zone", "load", edited(drill, export, 2, "alpha")).ok();
      var _ = lab.command("zone", "load", edited(drill, other, 3, "beta"));
      assertThat(drill.outcome("earth-1", "alpha.farm.earth.")).isEqualTo("ok");
    }
  }

  @Test
  void aSecondExportUndoesNeitherADeletionNorAnAdditionToTheSetThatItChanges() throws Exception {
    try (Drill drill = Drill.alone("same-set", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, BARN)).ok();
      String first = lab.command("zone", "export", "farm.earth.").ok();
      String second = lab.command("zone", "export", "farm.earth.").ok();
      loadAnew(lab, edited(drill, first.replaceFirst("barn.*", ""), 2, "alpha"));
      assertThat(lab.command("zone", "load", edited(drill, second, 9, "alpha")).err())
          .contains("barn.farm.earth.", "since then deleted");

      // The file that deleted a host may bring it back, with its last load's base.
      loadAgain(lab, edited(drill, first + "farm.earth. 60 TXT one\n", 3, "alpha"));
      assertThat(
              lab.command(
                      "zone",
                      "load",
                      edited(drill, second + "farm.earth. 60 TXT two\n", 9, "alpha"))
                  .err())
          .contains("one", "may never have had");
    }
  }

  @Test
  void norInAZoneWithUpdatesDoesItUndoAChangeOfATtl() throws Exception {
    try (Drill drill = Drill.alone("other-ttl", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String first = lab.command("zone", "export", "farm.earth.").ok();
      String second = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", save(drill, first.replace(LAPTOP + " 60", LAPTOP + " 5"))).ok();
      assertThat(lab.command("zone", "load", edited(drill, second, 9, "beta")).err())
          .contains("another file has since");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyOfAnExportUndoesNoEditOfTheOriginal(boolean updated) throws Exception {
    try (Drill drill = Drill.alone("copied-export-" + updated, 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, BARN, "silo A 10.0.0.2")).ok();
      if (updated) {
        drill.add("earth-1", LAPTOP);
      }
      String export = lab.command("zone", "export", "farm.earth.").ok();
      List<UnaryOperator<String>> edits =
          List.of(
              text -> text + "pump.farm.earth. 60 A 10.0.0.3\n",
              text -> text.replaceFirst("barn.*", ""),
              text -> text.replace("silo.farm.earth. 60", "silo.farm.earth. 5"),
              text -> text.replace(" 3600 ", " 7200 "));
      int serial = 3;
      for (UnaryOperator<String> edit : edits) {
        loadAgain(lab, edited(drill, edit.apply(export), serial++, "alpha"));
        assertThat(lab.command("zone", "load", copied(drill, export, 99, "alpha")).err())
            .containsAnyOf("the file was exported at serial", "another file has since");
        export = edit.apply(export);
      }

      // A copy that undoes nothing is taken.
      export = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, export, 10, "beta")).ok();
      export += "beta.farm.earth. 60 A 10.0.0.9\n";
      lab.command("zone", "load", copied(drill, export, 11, "gamma")).ok();
      assertThat(lab.command("zone", "load", edited(drill, export, 12, "delta")).err())
          .contains("gamma.farm.earth.");
    }
  }

  @Test
  void aCopyFromBetweenTwoLoadsDoesNotUndoTheSecond() throws Exception {
    try (Drill drill = Drill.alone("copy-between-loads", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, BARN)).ok();
      String export = lab.command("zone", "export", "farm.earth.").ok();
      int serial = 2;
      for (String between :
          List.of(export + "pump.farm.earth. 60 A 10.0.0.3\n", export.replaceFirst("barn.*", ""))) {
        loadAgain(lab, edited(drill, between, serial++, "alpha"));
        loadAgain(lab, edited(drill, export, serial++, "alpha"));
        assertThat(lab.command("zone", "load", copied(drill, between, 99, "alpha")).err())
            .contains("the file was exported at serial");
      }
    }
  }

  @Test
  void overHttpNoNameLetsAFileUndoALoad() throws Exception {
    try (Drill drill = Drill.alone("http-exports", 1)) {
      drill.lab().command("zone", "add", farm(drill, 1)).ok();
      drill.add("earth-1", LAPTOP);
      String export =
          drill.lab().command("zone", "export", "farm.earth.").ok().replaceFirst(".* copy .*", "")
              + "pump.farm.earth. 60 A 10.0.0.3\n";
      ApiClient nameless = drill.client("earth-1");
      ApiClient mine = nameless.withHeader("Interisland-File", "mine");
      load(nameless, edited(drill, export, 3, "alpha"));
      assertThatThrownBy(() -> load(nameless, edited(drill, export, 4, "beta")))
          .hasMessageContaining("alpha.farm.earth.");

      String more = export + "alpha.farm.earth. 60 A 10.0.0.9\n";
      load(nameless, edited(drill, more, 4, "beta"));
      load(mine, edited(drill, more + "beta.farm.earth. 60 A 10.0.0.9\n", 5, "gamma"));
      Path less = edited(drill, more, 6, "beta");
      assertThatThrownBy(() -> load(mine, less)).hasMessageContaining("gamma.farm.earth.");
    }
  }

  @Test
  void aCopyOverAReadOnlyFileUndoesNoLoadButThePrintedBaseLetsAnEditDoSo() throws Exception {
    try (Drill drill = Drill.alone("copy-over-read-only", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      String export =
          lab.command("zone", "export", "farm.earth.").ok() + "pump.farm.earth. 60 A 10.0.0.3\n";
      loadAnew(lab, edited(drill, export, 2, "alpha"));

      assertThat(lab.command("zone", "load", edited(drill, export, 3, "beta")).err())
          .contains("alpha.farm.earth.");
      loadAgain(lab, edited(drill, export, 3, "beta"));
    }
  }

  @Test
  void aCopyIsRefusedIfTheHistoryCannotShowWhatTheOriginalDid() throws Exception {
    try (Drill drill = Drill.alone("copy-after-restore", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, BARN)).ok();
      lab.command("zone", "set", "farm.earth.", "--no-updates").ok();
      String export = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, export.replaceFirst("barn.*", ""), 2, "alpha"))
          .ok();
      restore(drill);
      Path copy = copied(drill, export, exportedSerial(lab) + 1, "alpha");
      assertThat(lab.command("zone", "load", copy).err()).contains("may be a copy");
    }
  }

  @Test
  void anUnsignedExportThatHasTheKeyDoesNotStripTheSignatures() throws Exception {
    try (Drill drill = Drill.alone("stripped", 1)) {
      RunningLab lab = drill.lab();
      String bits = "A".repeat(86) + "==";
      lab.command("zone", "add", farm(drill, 1, "@ DNSKEY 257 3 13 " + bits, "www A 10.0.0.9"))
          .ok();
      String export = lab.command("zone", "export", "farm.earth.").ok();
      String signature =
          "www.farm.earth. 60 RRSIG A 13 3 60 20600101000000 20200101000000 1 farm.earth. "
              + bits
              + "\n";
      lab.command("zone", "load", edited(drill, export + signature, 2, "www")).ok();
      assertThat(lab.command("zone", "load", edited(drill, export, 3, "beta")).err())
          .contains("RRSIG", "may never have had");
    }
  }

  @Test
  void theSourceOfAResignedExportDoesNotBringBackItsSignatures() throws Exception {
    try (Drill drill = Drill.alone("resigned-source", 1)) {
      RunningLab lab = drill.lab();
      String signature =
          "@ RRSIG SOA 13 2 60 20600101000000 20200101000000 1 farm.earth. %s=="
              .formatted("A".repeat(86));
      String ofHost = signature.replace("@ RRSIG SOA 13 2", "www RRSIG A 13 3");
      lab.command("zone", "add", farm(drill, 1, signature, "www A 10.0.0.9", ofHost)).ok();
      String source = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, source.replace("20600101", "20600102"), 2, "www"))
          .ok();
      assertThat(lab.command("zone", "load", edited(drill, source, 3, "www")).err())
          .contains("the signature of an earlier SOA");
      lab.command("zone", "load", edited(drill, source.replace("20600101", "20600103"), 3, "www"))
          .ok();
    }
  }

  @Test
  void theUnsignedSourceOfASignedFileDoesNotStripTheSignatures() throws Exception {
    try (Drill drill = Drill.alone("unsigned-source", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      String source = lab.command("zone", "export", "farm.earth.").ok();
      String signature =
          "www.farm.earth. 60 RRSIG A 13 3 60 20600101000000 20200101000000 1 farm.earth. %s==\n"
              .formatted("A".repeat(86));
      lab.command("zone", "load", edited(drill, source + signature, 2, "www")).ok();
      assertThat(lab.command("zone", "load", edited(drill, source, 3, "www")).err())
          .contains("RRSIG", "may never have had");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--updates", "--no-updates"})
  void aZoneThatHasHadNoUpdateGuardsItsLoadsFromAnExportThatMissedThem(String setting)
      throws Exception {
    try (Drill drill = Drill.alone("only-loads" + setting, 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1)).ok();
      lab.command("zone", "set", "farm.earth.", setting).ok();
      String first = lab.command("zone", "export", "farm.earth.").ok();
      lab.command("zone", "load", edited(drill, first, 2, "alpha")).ok();
      assertThat(lab.command("zone", "load", edited(drill, first, 100, "gamma")).err())
          .contains("alpha.farm.earth.", "may never have had");

      String second = lab.command("zone", "export", "farm.earth.").ok();
      loadAnew(lab, edited(drill, second, 3, "beta"));
      assertThat(lab.command("zone", "load", edited(drill, first, 100, "alpha")).err())
          .contains("beta.farm.earth.", "may never have had");

      // One file changes its own host, adds another, renames that, and drops an exported one.
      String moved = second + "beta.farm.earth. 60 A 10.0.0.8\n";
      loadAgain(lab, edited(drill, moved, 4, "gamma"));
      loadAgain(lab, edited(drill, moved, 5, "delta"));
      loadAgain(lab, edited(drill, moved.replaceFirst("alpha.*", ""), 6, "delta"));
      lab.command("zone", "load", farm(drill, 7, BARN)).ok();
      assertThat(lab.command("zone", "load", edited(drill, moved, 8, "barn")).err())
          .contains("the file was exported at serial", "since then");
      assertThat(
              lab.command("zone", "load", edited(drill, first, 8, "barn"), "--base", printedBase)
                  .err())
          .contains("barn.farm.earth.", "may never have had");
    }
  }

  @Test
  void anExportInWhichAZoneIsKeptOutlastsARestore() throws Exception {
    try (Drill drill = Drill.alone("kept-in-export", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, BARN)).ok();
      lab.command("zone", "set", "farm.earth.", "--no-updates").ok();
      String export = lab.command("zone", "export", "farm.earth.").ok();
      loadAnew(lab, edited(drill, export, 2, "alpha"));
      restore(drill);
      Path less =
          edited(drill, export.replaceFirst("barn.*", ""), exportedSerial(lab) + 1, "alpha");
      loadAgain(lab, less);
    }
  }

  @Test
  void anExportIsSignedAfreshAndRollsItsKeysButDoesNotLoseThem() throws Exception {
    try (Drill drill = Drill.alone("signed-export", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "add", farm(drill, 1, "www.farm.earth. 60 A 10.0.0.9")).ok();
      String export = lab.command("zone", "export", "farm.earth.").ok();
      for (int serial = 2; serial <= 4; serial++) {
        loadAgain(lab, edited(drill, export + signing(serial, serial), serial, "www"));
      }
      // What a signer makes anew counts as no edit, even under the export's own base.
      loadAnew(lab, edited(drill, export + signing(4, 5), 5, "www"));
      assertThat(lab.command("zone", "load", edited(drill, export, 6, "www")).err())
          .contains("DNSKEY", "may never have had");
    }
  }

  private static String signing(int key, int round) {
    return """
        farm.earth. 60 DNSKEY 257 3 13 %3$s
        farm.earth. 0 NSEC3PARAM 1 0 0 0%1$d
        %2$s.farm.earth. 60 NSEC3 1 0 0 0%1$d %2$s A
        %2$s.farm.earth. 60 RRSIG NSEC3 13 3 60 20600101000000 20200101000000 1 farm.earth. %3$s
        """
        .formatted(round, ("" + round).repeat(32), key + "A".repeat(85) + "==");
  }

  /** An export with another serial and one more host. */
  private static Path edited(Drill drill, String export, int serial, String host)
      throws IOException {
    return save(
        drill,
        export.replaceFirst(" \\d+ 600 ", " " + serial + " 600 ")
            + host
            + ".farm.earth. 60 A 10.0.0.9\n");
  }

  /** As {@link #edited}, at another path. */
  private static Path copied(Drill drill, String export, int serial, String host)
      throws IOException {
    return Files.copy(edited(drill, export, serial, host), drill.file("copy"), REPLACE_EXISTING);
  }

  private static void load(ApiClient client, Path file) throws IOException {
    var _ = client.post("/v1/admin/zones/load?zone=farm.earth.", Files.readAllBytes(file));
  }

  /** Loads a read-only file, and keeps the base that this prints. */
  private void loadAnew(RunningLab lab, Path file) {
    printedBase = null;
    loadAgain(lab, file);
  }

  /** The same, with the base that was printed last. */
  private void loadAgain(RunningLab lab, Path file) {
    var load =
        printedBase == null
            ? lab.command("zone", "load", file)
            : lab.command("zone", "load", file, "--base", printedBase);
    load.ok();
    printedBase = Base.parse(load.err().replaceFirst("(?s).*--base (\\S+)\\..*", "$1")).toString();
  }

  private static int exportedSerial(RunningLab lab) {
    String comment =
        lab.command("zone", "export", "farm.earth.").ok().lines().findFirst().orElseThrow();
    return Base.parse(comment.substring(Base.MARK.length())).serial();
  }

  /** The file is read-only, so it keeps its base. {@link MovedBaseIT} has the other kind. */
  private static Path save(Drill drill, String text) throws IOException {
    Files.deleteIfExists(drill.file("saved"));
    return Files.setPosixFilePermissions(
        Files.writeString(drill.file("saved"), text), PosixFilePermissions.fromString("r--r--r--"));
  }

  private static void restore(Drill drill) throws Exception {
    Path backup = drill.file("earth.backup");
    drill.lab().command("backup", backup, "--island=earth").ok();
    drill.kill("earth-1");
    Shell.interisland("restore", backup, drill.config("earth-1"), "--replace").ok();
    drill.lab().restart("earth-1");
    drill.lab().resume("earth");
  }

  private static Path farm(Drill drill, int serial, String... records) throws IOException {
    return Files.writeString(
        drill.file("farm.zone"),
        "$ORIGIN farm.earth.\n$TTL 60\n@ SOA ns.earth. ops.earth. %d 600 60 3600 60\n@ NS ns.earth.\n%s\n"
            .formatted(serial, String.join("\n", records)));
  }
}
