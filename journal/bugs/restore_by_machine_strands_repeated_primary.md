# A restore machine by machine strands a repeated primary

Script: `restore_by_machine_strands_repeated_primary`, in `checks/known`. It has no id. Found by the independent check of the second mends for restores. It is open.

**How it shows.** Three gateways are restored with the `--serial` that `restore` asks for. The repeated `primary add` then waits under `primary-behind`, until `rewind`. Version 0.5.0 asked for no such serial.

**Cause.** Only `Leaps.goPast` notes the folder's serial, and a zone with `--serial` skips it.

**Left to try.** An option that carries the folder's serial to every machine.
