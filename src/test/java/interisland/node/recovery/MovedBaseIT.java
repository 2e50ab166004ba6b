package interisland.node.recovery;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import interisland.zone.file.Base;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load moves its file's base on, so no copy can pass for that file, wherever it is put. */
class MovedBaseIT {
  private static final String PUMP = "pump.earth. 60 IN A 10.0.0.3\n";
  private static final String BARN = "barn.earth. 60 IN A 10.0.0.1\n";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatOverwritesTheLoadedFileUndoesNoEdit(boolean updated) throws Exception {
    try (Drill drill = Drill.alone("overwritten-" + updated, 1)) {
      RunningLab lab = drill.lab();
      if (updated) {
        drill.add("earth-1", "laptop.earth.");
      }
      Path file = export(drill);
      List<UnaryOperator<String>> edits =
          List.of(
              text -> text + PUMP,
              text -> text + BARN,
              text -> text.replace("10.0.0.1", "10.0.0.2"),
              text -> text.replace("pump.earth. 60", "pump.earth. 5"),
              text -> text.replaceAll("(pump|barn).*\n", ""));
      int serial = 10;
      for (UnaryOperator<String> edit : edits) {
        String copy = Files.readString(file);
        lab.command("zone", "load", edit(file, serial++, edit)).ok();
        String loaded = Files.readString(file);

        Files.writeString(file, copy);
        assertThat(lab.command("zone", "load", edit(file, 99, text -> text)).err())
            .contains("the file was exported at serial");
        Files.writeString(file, loaded);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rw-r--r--", "r--r--r--"})
  void norDoesOneThatIsLoadedAfterTheEditedFileWasAdded(String mode) throws Exception {
    try (Drill drill = Drill.alone("added-" + mode, 1)) {
      RunningLab lab = drill.lab();
      Path file = edit(export(drill), 10, text -> text + PUMP + BARN);
      Path copy = Files.copy(file, drill.file("copy"));
      lab.command("zone", "remove", "earth.").ok();
      lab.command("zone", "add", withMode(edit(file, 10, text -> text.replace(BARN, "")), mode))
          .ok();

      assertThat(lab.command("zone", "load", edit(copy, 99, text -> text)).err())
          .contains("may be a copy");
      edit(withMode(file, "rw-r--r--"), 20, text -> text.replace(PUMP, ""));
      if (mode.startsWith("rw")) {
        lab.command("zone", "load", file).ok();
      } else {
        lab.command("zone", "load", withMode(file, mode), "--base", baseOf(export(drill))).ok();
      }
    }
  }

  @Test
  void norDoesOneAfterAnIslandWasFormedFromTheEditedFile(@TempDir Path folder) throws Exception {
    String edited =
        Base.MARK
            + "4-0123456789abcdef\nearth. 60 SOA ns.earth. a.earth. 4 600 60 3600 60\nearth. 60 NS ns.test.\n";
    Path file = Files.writeString(folder.resolve("earth.zone"), edited);
    String island = "[islands.earth]\nnodes=1\nsuffixes=['earth.']\nzones=['%s']\n".formatted(file);
    try (Drill drill = new Drill(RunningLab.up("formed-from-edit", island))) {
      Path copy = Files.writeString(drill.file("copy"), edited + BARN);
      assertThat(drill.lab().command("zone", "load", edit(copy, 5, text -> text)).err())
          .contains("may be a copy");

      assertThat(drill.outcome("earth-1", "barn.earth.")).isEqualTo("nxdomain");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesOneThatOverwritesAnIncludedFile(boolean updated) throws Exception {
    try (Drill drill = Drill.alone("included-" + updated, 1)) {
      RunningLab lab = drill.lab();
      if (updated) {
        drill.add("earth-1", "laptop.earth.");
      }
      Path file = edit(export(drill), 10, text -> text + "$INCLUDE hosts\n");
      Path hosts = Files.writeString(drill.file("hosts"), "");
      int serial = 10;
      for (String added : List.of(PUMP, BARN.strip())) {
        String copy = Files.readString(hosts);
        edit(hosts, 0, text -> text + added);
        lab.command("zone", "load", edit(file, serial++, text -> text)).ok();
        String loaded = Files.readString(hosts);

        Files.writeString(hosts, copy);
        assertThat(lab.command("zone", "load", edit(file, 99, text -> text)).err())
            .contains("hosts lacks the comment", "may undo");
        Files.writeString(hosts, loaded);
      }

      edit(hosts, 0, text -> text.replace(PUMP, ""));
      assertThat(lab.command("zone", "load", file).ok()).contains("1 deleted");
    }
  }

  @Test
  void anExportThatIsIncludedHasItsBaseMovedAndAReadOnlyPartStaysAsItIs() throws Exception {
    try (Drill drill = Drill.alone("included-export", 1)) {
      RunningLab lab = drill.lab();
      Path export = export(drill);
      Path fixed = withMode(Files.writeString(drill.file("fixed"), BARN), "r--r--r--");
      Path file =
          Files.writeString(drill.file("outer"), "$INCLUDE %s\n$INCLUDE fixed\n".formatted(export));
      edit(export, 10, text -> text + PUMP);
      lab.command("zone", "load", file).ok();
      String copy = Files.readString(export);
      edit(export, 11, text -> text.replace(PUMP, ""));
      lab.command("zone", "load", file).ok();

      edit(export, 0, _ -> copy);
      edit(export, 12, text -> text);
      assertThat(lab.command("zone", "load", file).err()).contains("may undo");
      assertThat(fixed).hasContent(BARN);
    }
  }

  @Test
  void onlyALoadOfTheFilesOwnBaseWritesToIt() throws Exception {
    try (Drill drill = Drill.alone("left-alone", 1)) {
      RunningLab lab = drill.lab();
      Path file = edit(export(drill), 10, text -> text + PUMP);
      String text = Files.readString(file);

      lab.command("zone", "load", file, "--dry-run").ok();
      lab.command("zone", "load", file, "--base", baseOf(file)).ok();
      assertThat(file).hasContent(text);

      // So a load whose reply was lost can be given again.
      assertThat(lab.command("zone", "load", file).ok()).contains("already equals");
      assertThat(baseOf(file)).isEqualTo(baseOf(export(drill)));
    }
  }

  @Test
  void aZonesOnlyFileOutlastsARestoreThatLostItsLastLoadsButAnOlderCopyDoesNot() throws Exception {
    try (Drill drill = Drill.alone("moved-and-restored", 1)) {
      RunningLab lab = drill.lab();
      lab.command("zone", "set", "earth.", "--no-updates").ok();
      Path file = export(drill);
      lab.command("zone", "load", edit(file, 10, text -> text + PUMP + BARN)).ok();
      Path copy = Files.copy(file, drill.file("copy"), REPLACE_EXISTING);
      lab.command("zone", "load", edit(file, 11, text -> text.replace(BARN, ""))).ok();
      lab.command("zone", "load", edit(file, 12, text -> text)).ok();
      lab.command("backup", drill.file("backup"), "--island=earth").ok();
      lab.command("zone", "load", edit(file, 13, text -> text.replace(PUMP, ""))).ok();
      drill.kill("earth-1");
      Shell.interisland("restore", drill.file("backup"), drill.config("earth-1"), "--replace").ok();
      lab.restart("earth-1");
      lab.resume("earth");

      int serial = Base.parse(baseOf(export(drill))).serial() + 1;
      assertThat(lab.command("zone", "load", edit(copy, serial, text -> text)).err())
          .contains("may be a copy");
      assertThat(lab.command("zone", "load", edit(file, serial, text -> text)).ok())
          .contains("1 deleted");
    }
  }

  private static Path export(Drill drill) throws IOException {
    return Files.writeString(
        Files.createTempFile(drill.file("."), "export", ".zone"),
        drill.lab().command("zone", "export", "earth.").ok());
  }

  private static String baseOf(Path export) throws IOException {
    return Files.readAllLines(export).getFirst().substring(Base.MARK.length());
  }

  private static Path edit(Path file, int serial, UnaryOperator<String> edit) throws IOException {
    return Files.writeString(
        file,
        edit.apply(Files.readString(file)).replaceFirst("(SOA \\S+ \\S+ )\\d+", "$1" + serial));
  }

  private static Path withMode(Path file, String mode) throws IOException {
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
  }
}
