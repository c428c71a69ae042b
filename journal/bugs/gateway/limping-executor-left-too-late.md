# A gateway stayed with a limping executor for longer than a fault excuses

- **Who found it:** the simulator, in a seed in which a primary ran for 10 ms in every 70.
- **How it showed:** five messages were `late`, just over a second after the fault began.
- **Cause:** a gateway counts from the newest block of its executor. It left one that was a little late only after a
  whole second of that, on top of the time that it took to notice.
- **Fix:** it leaves after half a second.
- **Cost:** a burst that slows one executor for over half a second now moves its gateways.
- **Test:** `an_executor_that_limps_is_left_within_the_second_that_a_fault_excuses` of the gateway.
