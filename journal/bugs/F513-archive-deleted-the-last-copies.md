# F513, S3, S43: the archive and the last copies

**Found by** a comparison with the S3 library's documentation (F513), reading (S3), and an independent, model-run test of retention (S43).

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| F513 | With `AWS_ENDPOINT_URL`, a server of unknown redundancy counted as Amazon's, and local copies were deleted | Only the cluster's own setting was examined | The endpoint that the client has resolved decides | `test_a_server_from_the_environment_does_not_count_as_redundant` |
| Rest of [S3](S3-archive-never-mounted.md) | A bare mount point with other files, and without an entry in `/etc/fstab`, was used | Only an empty directory was suspected | Any existing local directory needs the marker, unless it contains the node's own directory | `test_a_possible_mount_point_with_other_files_needs_the_marker` |
| S43 | After the first replica to split a pinned segment had lost its disk, its replacement never caught up | The peers waited for its copies, which it could get only from the deleted object | A replica splits without that confirmation once the object is gone | `test_the_first_replica_to_split_a_segment_may_lose_its_disk` |

**Rejected** for F513: ignoring the variable. An existing archive would then be unreadable, and the requests would go to another service.

**Cost.** A new archive in an existing local directory needs the file `gridtwin-store`. An archive behind that variable needs `archive_is_redundant` or a mirror before nodes delete their copies.
