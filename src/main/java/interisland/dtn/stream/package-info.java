/// Messages between islands, end to end: sealed, exactly once and in order. {@link
/// interisland.dtn.stream.StreamTransport} is the replicated subject behind {@link
/// interisland.dtn.stream.Transport}.
///
/// # One message for several islands
///
/// A feed's message to several islands behind one neighbour crosses each link once.
///
/// 1. The source encrypts the body under a new key, as *shared payloads*. Each starts with the hash
///    of the next.
/// 2. Each island gets a sealed *key frame*: its own first fragment, the key, and the hash of the
///    first payload.
/// 3. Both travel in *multicast packets*, which list their addressees. Each custodian splits the
///    list by next hop.
///
/// A payload is read only once its hash is known, so even an addressee, which has the key, cannot
/// forge one for another. Acknowledgements and resending from the source are separate for each
/// island. A relay keeps no cache, so an island that is further behind gets messages of its own.
///
/// # Restores and rollbacks
///
/// Streams belong to both islands' epochs. When a packet shows a later epoch, messages in flight
/// either way are dropped, and their readers ask again. Replays and older epochs are ignored. A
/// message that is written before its sender has ever heard from the receiver names no epoch of the
/// receiver's. An island that has been restored, rebuilt, formed with `--new` or found rolled back
/// does not read such a message, since an earlier life may have. It answers with its epoch. A
/// source whose first acknowledgement covers no such message sends them all again at once, and
/// holds that against no link. So a first contact with that island takes a round trip more.
///
/// An island that is wrongly formed again cannot know that it has run before. So every island does
/// the same with a message that was written before it was formed, as their two clocks tell. A
/// ticket's expected time does not allow for that round trip. Both ends of a stream keep a running
/// hash of its messages, and compare them in acknowledgements. Each message carries the sender's
/// too, and is read only if they agree. If they differ, the sender has gone back in time. It raises
/// `rolled-back`, and the streams start again.
///
/// The sender restarts them under a higher, temporary epoch. Acknowledgements also carry its real
/// one, so after a second rollback it can recognise the temporary epoch, and pick a higher one. A
/// later epoch that came from a restore raises `old-epoch`.
///
/// # Versions
///
/// Links have a version of their own, apart from the stored format. It is 2 since release 0.5, and
/// was 1 before. Within a version, a reader passes over fields and kinds of message that it does
/// not know. Release 0.5 cannot read the hash in a message. So an island whose acknowledgements
/// have no hashes is cut off, under the alarm `link-version`. It is sent only a short probe, which
/// draws another acknowledgement. Once one has hashes, the streams start again. Relays at 0.5 still
/// carry all messages.
///
/// Nothing passes between parties of different versions either. Their link is a blackout: zones
/// age, tickets wait, and both raise an alarm that says where to run `interisland upgrade`. Once
/// both have switched, they go on unaided:
///
/// - Streams start again. What was on its way is dropped, also at relays.
/// - Each feed goes on from the serial that its replica holds. The history was kept, so no serial
///   is skipped.
/// - Every name that is held on demand or outstanding is asked for again. It is still answered
///   meanwhile, and ages until it is confirmed.
package interisland.dtn.stream;
