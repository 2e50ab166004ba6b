package interisland.tools.lab;

import interisland.base.health.Refusal;
import interisland.node.Founder;
import interisland.node.config.FederationFile;
import interisland.node.config.NodeConfig;
import interisland.node.config.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The processes of a lab that run on this host: all of them, unless the lab is spread. */
final class Share {
  private Share() {}

  /** Writes the processes' files in the lab's folder, in place of any stopped lab's. */
  static void write(Lab lab, LabLayout layout, Predicate<String> isHere) throws IOException {
    List<LabProcess.Spec> specs =
        layout.processes().stream().filter(spec -> isHere.test(spec.name())).toList();
    List<String> entries =
        Stream.concat(Stream.of(Lab.SHARED), specs.stream().map(LabProcess.Spec::name)).toList();
    clear(lab, entries);
    lab.save(Lab.MANIFEST, new Lab.Manifest(Lab.Manifest.FORMAT, entries, specs));
    layout.write(lab.folder(), lab.processes());
  }

  /**
   * Founds this host's gateways. Seeded replicas need every other island's zones, and so one config
   * of each.
   */
  static void found(Lab lab, LabLayout layout, Scenario scenario) throws IOException {
    Map<Path, FederationFile.Contents> federations = new ConcurrentHashMap<>();
    Function<Path, NodeConfig> reader =
        path ->
            NodeConfig.read(
                path, file -> federations.computeIfAbsent(file, FederationFile::contents));
    List<NodeConfig> gateways =
        lab.processes().stream()
            .filter(process -> !process.isEmulator() && !process.spec().spare())
            .map(process -> reader.apply(process.config()))
            .filter(config -> config.gateway().isPresent())
            .toList();
    if (gateways.isEmpty()) {
      return;
    }
    Set<String> here =
        gateways.stream().map(config -> config.party().name()).collect(Collectors.toSet());
    Path borrowed = lab.folder().resolve(Lab.SHARED).resolve("elsewhere.toml");
    List<NodeConfig> elsewhere = new ArrayList<>();
    for (Scenario.Island island : scenario.islands()) {
      if (scenario.seeded() && !here.contains(island.name())) {
        elsewhere.add(reader.apply(layout.writeConfig(island.nodeNames().getFirst(), borrowed)));
      }
    }
    Files.deleteIfExists(borrowed);
    Founder.lab(gateways, elsewhere, scenario.seeded());
  }

  static void clear(Lab lab, List<String> entries) throws IOException {
    if (Files.exists(lab.folder().resolve(Lab.MANIFEST))) {
      if (lab.pids().values().stream().anyMatch(Optional::isPresent)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            "a lab is running there; stop it with: interisland lab down --dir " + lab.folder());
      }
      lab.erase();
    }
    for (String entry : entries) {
      Path path = lab.folder().resolve(entry);
      if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        throw new Refusal(
            Refusal.Reason.CONFLICT,
            path + " is in the way of the lab's own; choose another --dir");
      }
    }
  }
}
