# Any user of the machine could trade the accounts of `up`

- **Found by:** a reading of the known issues, by a model that had not written the code.
- **How it showed:** A request to `/demo/authorise` on loopback, with an `Origin` that any program can write, got keys for alice's account.
- **Cause:** The port refused other sites, and nobody else.
- **Fix:** The address that `up` prints has a random token as its path, and an authorisation must bring that. It is kept in a file that only the folder's owner can read. A cookie would have gone to
  every other port of the machine too.
- **Cost:** A bookmark of the bare port keeps the keys that it has, and gets no new ones.
- **Tests:** `only_the_address_that_is_printed_can_authorise_a_browser_and_status_warns_of_the_one_oracle`, which failed before, and "a browser that knows only the port gets no demo account".
