package interisland.tools.emulator;

import interisland.base.time.LabClock;
import interisland.dtn.link.wire.ConvergenceLayer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * One direction on real sockets. One thread runs {@link #receive}, and any may control it or ask
 * for its report.
 */
final class EmulatedLink implements AutoCloseable {
  /** How far, in real time, a sender may run ahead of the contact's rate after a late timer. */
  private static final long JITTER_MICROS = 250_000;

  private static final int SOCKET_BUFFER_BYTES = 16 << 20;
  private static final int MAX_DATAGRAM_BYTES = 65_535;
  private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 4 * 3;

  private final EmulatorConfig.Link config;
  private final LinkModel model;
  private final LabClock clock;
  private final LongAdder heldBytes;
  private final DatagramChannel channel;
  private final List<Downlink> downlinks = new ArrayList<>();
  private final Map<String, Long> droppedBy = new TreeMap<>();
  private long bundles;
  private long bytes;
  private long spareBytes;

  EmulatedLink(EmulatorConfig.Link config, LinkModel model, LabClock clock, LongAdder heldBytes)
      throws IOException {
    this.config = config;
    this.model = model;
    this.clock = clock;
    this.heldBytes = heldBytes;
    channel =
        DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
    channel.bind(config.listen());
    for (InetSocketAddress target : config.deliver()) {
      downlinks.add(
          new Downlink(
              config.listen().getAddress(), target, clock, model.peakBitsPerSecond(), heldBytes));
    }
  }

  List<Downlink> downlinks() {
    return downlinks;
  }

  /** Runs until the link is closed. */
  void receive() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(MAX_DATAGRAM_BYTES);
    while (true) {
      channel.receive(buffer.clear());
      byte[] datagram = new byte[buffer.flip().remaining()];
      buffer.get(datagram);
      offer(datagram);
    }
  }

  private synchronized void offer(byte[] datagram) {
    bundles++;
    bytes += datagram.length;
    spareBytes += ConvergenceLayer.isSpare(datagram) ? datagram.length : 0;
    if (heldBytes.sum() > MAX_HELD_BYTES) {
      droppedBy.merge("emulator_full", 1L, Long::sum);
      return;
    }
    long zero = clock.startMs() * 1000;
    LinkModel.Fate fate =
        model.offer(
            clock.micros() - zero,
            datagram.length,
            (long) (JITTER_MICROS * clock.speed()),
            arrival -> downlinks.forEach(downlink -> downlink.add(zero + arrival, datagram)));
    if (fate != LinkModel.Fate.CARRIED) {
      droppedBy.merge(fate.name().toLowerCase(Locale.ROOT), 1L, Long::sum);
    }
  }

  /** Whether the link runs between these two, either way, and has this name if one is given. */
  boolean joins(String one, String other, String via) {
    List<String> ends = List.of(config.way().from(), config.way().to());
    return (ends.equals(List.of(one, other)) || ends.equals(List.of(other, one)))
        && (via.isEmpty() || via.equals(config.way().via()));
  }

  synchronized void setDown(boolean down) {
    model.setDown(down);
  }

  synchronized LinkReport report() {
    return new LinkReport(
        config.way().from(),
        config.way().to(),
        config.way().via(),
        bundles,
        bytes,
        spareBytes,
        droppedBy.values().stream().mapToLong(Long::longValue).sum(),
        new TreeMap<>(droppedBy),
        downlinks.stream().mapToInt(Downlink::inFlight).max().orElse(0),
        model.isOpen(clock.micros() - clock.startMs() * 1000),
        model.isDown(),
        downlinks.stream().anyMatch(Downlink::isOverdue));
  }

  @Override
  public void close() throws IOException {
    channel.close();
    for (Downlink downlink : downlinks) {
      downlink.close();
    }
  }
}
