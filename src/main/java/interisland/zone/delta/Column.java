package interisland.zone.delta;

/**
 * The kinds of field in a script. Each is compressed apart. Their order is part of the link format.
 */
enum Column {
  HELD_OWNERS,
  NEW_OWNERS,
  TAG_HIGH,
  TAG_MIDDLE,
  TAG_LOW,
  ANCHOR_TAG,
  RANK,
  COUNTS,
  INDEX,
  KIND,
  TYPE,
  TTL,
  ANCHOR,
  LABELS,
  ADDRESS_MASK,
  ADDRESS_HIGH,
  ADDRESS_SUBNET,
  ADDRESS_HOST,
  NUMBERS,
  LENGTH,
  TEXT,
  DATA;

  static final int COUNT = values().length;

  /** Where the byte of an address goes, by its distance from the address's last byte. */
  static Column ofAddressByte(int length, int index) {
    return index >= firstHostByte(length)
        ? ADDRESS_HOST
        : index == subnetByte(length) ? ADDRESS_SUBNET : ADDRESS_HIGH;
  }

  static int subnetByte(int addressLength) {
    return addressLength == 4 ? 2 : 7;
  }

  static int firstHostByte(int addressLength) {
    return addressLength == 4 ? 3 : 14;
  }
}
