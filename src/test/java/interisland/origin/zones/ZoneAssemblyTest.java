package interisland.origin.zones;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.ZoneEditor;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.ZoneFiles;
import org.junit.jupiter.api.Test;

class ZoneAssemblyTest {
  @Test
  void anErrorInTheBackgroundReachesTheCommand() {
    Error lack = new InternalError("no memory");
    ZoneEditor.Builder starved =
        new ZoneEditor.Builder() {
          @Override
          public void add(Rr record) {
            throw lack;
          }

          @Override
          public Zone finish() {
            throw lack;
          }
        };
    Zone zone = ZoneFiles.parse("earth. 60 SOA a. b. 1 1 1 1 1\nearth. 60 NS a.", "earth.");
    ZoneAssembly assembly = new ZoneAssembly(zone.apex(), starved, null, Runnable::run);
    assembly.add(CopyCodec.encode(zone)::next);
    assembly.close();
    assembly.help();
    assertThatThrownBy(assembly::result).isSameAs(lack);
  }
}
