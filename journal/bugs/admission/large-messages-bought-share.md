# Large messages, sent to each replica in turn, got twice the share

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** 100 a second against the others' 47.
- **Cause:** what another replica admitted, and any bill, added no debt beyond half a second of the share. Only the
  replica that admitted a large message remembered its cost.
- **Fix:** the limit on debt allows for the largest message or bill, at each of the seven replicas.
- **Cost:** a holder pays off a very costly message in full while its class stays limited. It keeps its floor.
- **Test:** `large_messages_sent_to_each_replica_in_turn_get_one_share` of admission.
