# Small false answers of the command line, the JSON API and the SDKs

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** Requests that take no fields ignored unknown ones, such as `from` inside a topic. `quote` exited 0
  with every quote rejected. `retire-key NAME --key` exited 2 for a key that had run. Queries that waited for room
  outlasted `patience`. From reading: `link` exited 2 for an unknown fate, one failed `connect` closed a Python client
  for good, and the Python example maker requoted before its cancel-all had run.
- **Cause:** Serde does not refuse fields in unit variants. Any `Quoted` counted as success. The retired key was asked
  for its number. The patience began after the wait for room.
- **Fix:** Each is refused, reported or bounded as documented.
- **Cost:** A request with a stray field or parameter now fails.
- **Test:** `a_request_that_takes_no_fields_refuses_any`, `exit_codes_tell_what_ran`,
  `queries_that_wait_for_room_share_one_patience` and `test_connecting_may_be_tried_again`.
