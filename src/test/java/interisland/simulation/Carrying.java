package interisland.simulation;

import interisland.base.health.Refusal;
import interisland.dtn.link.routing.Topology;
import interisland.dtn.stream.Courier;
import interisland.dtn.stream.PacketFile;
import interisland.dtn.stream.TransportCommand;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An operator carries files between two islands, beside their links. A file may come late, twice,
 * in part or never, and from an earlier life of either end. Every other promise must still hold.
 */
final class Carrying implements Story {
  private record File(Site reader, byte[] bytes, long arrival) {}

  private final SideZones zones;
  private final Requests requests;
  private final List<Site> ends;
  private final List<File> files = new ArrayList<>();

  Carrying(SideZones zones, Requests requests) {
    this.requests = requests;
    this.zones = zones;
    List<Site> sites = new ArrayList<>(zones.world.sites());
    Site first = sites.remove(zones.random.nextInt(sites.size()));
    ends = sites.isEmpty() ? List.of() : List.of(first, zones.pick(sites));
  }

  @Override
  public void order() {
    if (ends.isEmpty()) {
      return;
    }
    List<Site> way = zones.random.nextBoolean() ? ends : ends.reversed();
    Site reader = way.getLast();
    zones
        .desk(way.getFirst())
        .ifPresent(
            desk ->
                zones.order(
                    desk, new TransportCommand.Gather(reader.name()), () -> export(desk, reader)));
  }

  private void export(Machine desk, Site reader) {
    var bytes = new ByteArrayOutputStream();
    try {
      var _ = courier(desk).requireIsland(reader.name());
      courier(desk).load(reader.name()).writeTo(bytes, zones.random.nextLong());
      String writer = desk.site.name();
      files.add(new File(reader, bytes.toByteArray(), zones.world.space.dispatchFile(writer)));
      var parts = new PacketFile.Reader(new ByteArrayInputStream(bytes.toByteArray()));
      for (var part = parts.next(null); part.note() == null; part = parts.next(null)) {
        part.packets().forEach(packet -> requests.readPacket(writer, packet));
      }
    } catch (Refusal _) {
      // The island does not know the reader just now.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void use() {
    List<File> come = files.stream().filter(file -> file.arrival <= zones.world.now()).toList();
    if (!come.isEmpty()) {
      File file = zones.random.nextBoolean() ? come.getLast() : zones.pick(come);
      zones.world.space.deliverFile(file.reader.name());
      try {
        var parts = new PacketFile.Reader(new ByteArrayInputStream(file.bytes));
        zones.desk(file.reader).ifPresent(desk -> takePart(desk, parts));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void takePart(Machine desk, PacketFile.Reader parts) {
    try {
      Topology known = courier(desk).requireIsland(parts.from);
      PacketFile.Part part = parts.next(known.keyring());
      zones.referee.expect(
          desk,
          desk.gateway().island().state().propose(Courier.command(known, parts.from, part)),
          kept -> {
            if (kept && part.note() == null && desk.serves()) {
              takePart(desk, parts);
            }
          });
    } catch (Refusal _) {
      // The file's keys may be retired, or not yet known.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Courier courier(Machine desk) {
    return desk.gateway().island().transport().courier();
  }

  @Override
  public Optional<String> owed() {
    return Optional.empty();
  }
}
