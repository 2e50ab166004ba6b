package interisland.base.udp;

import java.util.ArrayList;
import java.util.List;

/** Writes the few eBPF instructions that {@link XdpFilter} uses (RFC 9669). Jumps go forward. */
final class BpfAssembler {
  /** The size of a load. */
  enum Width {
    BYTE(0x71),
    SHORT(0x69),
    INT(0x61);

    private final int opcode;

    Width(int opcode) {
      this.opcode = opcode;
    }
  }

  /** An unsigned comparison. */
  enum Test {
    EQUAL(0x10),
    ABOVE(0x20),
    SHARES_BITS(0x40),
    UNEQUAL(0x50),
    AT_MOST(0xb0);

    private final int code;

    Test(int code) {
      this.code = code;
    }
  }

  /** A place in the program, and the jumps that wait to learn where it is. */
  static final class Label {
    private final List<Integer> jumps = new ArrayList<>();
  }

  private final List<Long> instructions = new ArrayList<>();

  void load(Width width, int to, int pointer, int offset) {
    emit(width.opcode, to, pointer, offset, 0);
  }

  void storeInt(int pointer, int offset, int from) {
    emit(0x63, pointer, from, offset, 0);
  }

  void loadMap(int to, int descriptor) {
    emit(0x18, to, 1, 0, descriptor);
    instructions.add(0L);
  }

  void copy(int to, int from) {
    emit(0xbf, to, from, 0, 0);
  }

  void set(int register, int constant) {
    emit(0xb7, register, 0, 0, constant);
  }

  void add(int register, int constant) {
    emit(0x07, register, 0, 0, constant);
  }

  void shiftRight(int register, int bits) {
    emit(0x77, register, 0, 0, bits);
  }

  /** Compares the register's low 32 bits. */
  void jumpIf(int register, Test test, int constant, Label target) {
    target.jumps.add(instructions.size());
    emit(test.code | 0x06, register, 0, 0, constant);
  }

  void jumpIfPointer(int pointer, Test test, int other, Label target) {
    target.jumps.add(instructions.size());
    emit(test.code | 0x0d, pointer, other, 0, 0);
  }

  void jump(Label target) {
    target.jumps.add(instructions.size());
    emit(0x05, 0, 0, 0, 0);
  }

  void call(int helper) {
    emit(0x85, 0, 0, 0, helper);
  }

  void exit() {
    emit(0x95, 0, 0, 0, 0);
  }

  /** Makes the earlier jumps to a label land on the next instruction. */
  void place(Label label) {
    for (int jump : label.jumps) {
      instructions.set(jump, instructions.get(jump) | (instructions.size() - jump - 1L) << 16);
    }
  }

  long[] finish() {
    return instructions.stream().mapToLong(Long::longValue).toArray();
  }

  private void emit(int opcode, int to, int from, int offset, int constant) {
    instructions.add(Linux.pair(offset << 16 | from << 12 | to << 8 | opcode, constant));
  }
}
