package interisland.zone.delta;

import interisland.dns.Name;

/**
 * The model of a label's letters. A letter follows from the three before it, except in a number,
 * whose digits say nothing of each other.
 */
final class LabelModel {
  private static final int END = 256;

  /** So many hexadecimal digits in a row make a number, if a decimal one is among them. */
  private static final int NUMBER = 2;

  private static final int MUCH_SHARED = 3;

  private final Frequencies letters = new Frequencies(END + 1);
  private final Frequencies numbers = new Frequencies(END + 1);
  private final Frequencies successors = new Frequencies(END + 1);
  private final Frequencies shared = new Frequencies(Name.MAX_LABEL_BYTES + 1);
  private int lastShared;

  /**
   * @param start where a writer's label is in the field
   * @param label takes the label, with its length first
   * @param sibling whether that holds the label which this one may follow in sorted order
   */
  void code(RangeCoder coder, Field field, int start, byte[] label, boolean sibling) {
    int length = coder.isReading() ? 0 : field.peek(start);
    int same = sibling && label[0] > 0 ? sharedStart(coder, field, start, label) : 0;
    int recent = 0;
    int hexDigits = 0;
    int digits = 0;
    for (int at = 0; ; at++) {
      int letter = at < label[0] ? label[1 + at] & 0xff : END;
      if (at >= same) {
        Frequencies table =
            at == same && same > 0
                ? successors.given(letter)
                : digits > 0 && hexDigits >= NUMBER
                    ? numbers.given(2 * hexDigits + (digits == hexDigits ? 1 : 0))
                    : letters.given(recent & 0xffffff).given(recent & 0xffff).given(recent & 0xff);
        letter = table.given(0).code(coder, at < length ? field.peek(start + 1 + at) : END);
        if (letter == END) {
          label[0] = (byte) at;
          return;
        }
        Field.require(at < Name.MAX_LABEL_BYTES);
        label[1 + at] = (byte) letter;
      }
      boolean digit = letter >= '0' && letter <= '9';
      hexDigits = digit || (letter >= 'a' && letter <= 'f') ? hexDigits + 1 : 0;
      digits = hexDigits == 0 ? 0 : digits + (digit ? 1 : 0);
      recent = recent << Byte.SIZE | letter;
    }
  }

  /** Codes how many of its first letters are the sibling's. */
  private int sharedStart(RangeCoder coder, Field field, int start, byte[] sibling) {
    int most = coder.isReading() ? 0 : Math.min(field.peek(start), sibling[0]);
    int same = 0;
    while (same < most && (byte) field.peek(start + 1 + same) == sibling[1 + same]) {
      same++;
    }
    lastShared = shared.given(Math.min(lastShared, MUCH_SHARED)).given(0).code(coder, same);
    Field.require(lastShared <= sibling[0]);
    return lastShared;
  }
}
