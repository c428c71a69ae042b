# Behind a load balancer, the SDKs stayed with a gateway that was cut off

- **Who found it:** an independent test, by a model that had not written the SDKs.
- **How it showed:** Each cancel was refused for 40 s, and the order stayed live, though a new connection would have reached a
  sound gateway.
- **Cause:** Both SDKs took one address for one gateway, and so never dialled it again. They also tried a name's addresses in
  turn, so that a silent first one used up the timeout.
- **Fix:** In trouble they dial the same address for a second connection. The hello's number tells whether it reached another
  gateway, and only then is the first left. A name's addresses are tried in a drawn order, 250 ms apart.
- **Not chosen:** Leaving at once puts every copy in doubt when there really is one gateway. A spare at all times doubles that
  gateway's connections for nothing. Racing all addresses at once always picks the nearest, which may be the ailing one.
- **Test:** `balancer.rs` and `test_balancer.py` among the scripted tests, and `each_address_of_a_name_is_tried` in both.
