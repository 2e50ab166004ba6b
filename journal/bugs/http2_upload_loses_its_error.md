# A streamed HTTP/2 upload lost its error

Script: `http2_upload_loses_its_error` (K114). Found when the list of known bugs was tried.

**How it showed.** An upload with a bad line got a reset, and not the 400 that says how many lines were saved.

**Cause.** After a reply, the rest of a body is read only if the request announced one, by a length or by `Transfer-Encoding`. A streamed HTTP/2 body has neither, so it stayed unread and Jetty reset the stream.

**Fix.** In HTTP/2, any body that is not known to be empty is read to its end. That also holds for a call that is refused for memory.

**Test.** `FloodTest.aRefusedUploadOfUnknownLengthIsReadAndNotReset`. It fails without the fix. A first version waited for one reopening of the window only, and passed without the fix too.

**Cost.** A refused upload keeps its call until its client stops sending, within the limits that HTTP/1.1 has.
