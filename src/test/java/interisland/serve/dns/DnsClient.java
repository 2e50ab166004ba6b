package interisland.serve.dns;

import interisland.dns.Name;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.SOARecord;
import org.xbill.DNS.Section;

/** A plain client, which never retries. */
final class DnsClient {
  static final int TIMEOUT_MS = 10_000;

  private DnsClient() {}

  static byte[] query(String name, int type) {
    Message query =
        Message.newQuery(
            org.xbill.DNS.Record.newRecord(Name.of(name).toDnsjava(), type, DClass.IN));
    query.addRecord(new OPTRecord(1232, 0, 0), Section.ADDITIONAL);
    return query.toWire();
  }

  /** Connected, so that it hears only the address that it asked. */
  static DatagramSocket udp(InetSocketAddress server) throws IOException {
    DatagramSocket socket = new DatagramSocket();
    socket.setSoTimeout(TIMEOUT_MS);
    socket.connect(server);
    return socket;
  }

  static Socket tcp(InetSocketAddress server) throws IOException {
    Socket socket = new Socket(server.getAddress(), server.getPort());
    socket.setSoTimeout(TIMEOUT_MS);
    return socket;
  }

  static void send(DatagramSocket socket, byte[] message) throws IOException {
    socket.send(new DatagramPacket(message, message.length));
  }

  static void send(Socket socket, byte[] message) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(2 + message.length)
                .putShort((short) message.length)
                .put(message)
                .array());
  }

  static Message receive(DatagramSocket socket) throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[2048], 2048);
    socket.receive(packet);
    return new Message(Arrays.copyOf(packet.getData(), packet.getLength()));
  }

  static Message receive(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return new Message(in.readNBytes(in.readUnsignedShort()));
  }

  static Message overUdp(InetSocketAddress server, byte[] message) throws IOException {
    try (DatagramSocket socket = udp(server)) {
      send(socket, message);
      return receive(socket);
    }
  }

  static Message overTcp(InetSocketAddress server, byte[] message) throws IOException {
    try (Socket socket = tcp(server)) {
      send(socket, message);
      return receive(socket);
    }
  }

  static long serial(Message reply) {
    return ((SOARecord) reply.getSection(Section.ANSWER).getFirst()).getSerial();
  }
}
