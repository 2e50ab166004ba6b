# Unread answers went though the disks had room (M7)

Found by reading the limits.

**Cause.** Past ten million, answers of over 30 days were dropped whatever the disks. Four tickets a second reach that in a month.

**Fix.** Past ten million they go only if they take a quarter as much as some gateway has free, at 200 bytes each. With 100 GB free, 125 million stay.

**What is left.** Read and unread answers go alike. Dropping read ones first needs a write for each page that is read, and holes in a log that is cut only at its start. Programs that share an inbox would also lose answers to each other. It was not built.

**Cost.** Larger disks, backups and refills at a busy island.

**Test.** `InboxHistoryTest.butAllStayOnALargeDisk`.
