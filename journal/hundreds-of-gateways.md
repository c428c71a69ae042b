# Hundreds of gateways, and replicas with cores of their own

## The questions

One machine is full at 200 gateways ([relays.md](relays.md)), and its seven executors share their cores with everything
else ([sharing-one-machine.md](sharing-one-machine.md)). So these need separate machines.

| machines | question |
|---|---|
| About 150 | Do a seal's wait, the workers' links and the relays' tree hold with over 100 gateways? What binds the bursts and the steady loads once each replica has its own cores? What do 100,000 connections cost, and how long do they take to log in again? |
| 1,000, once | Does every promise hold with many hundreds of gateways, in the burst, an overload, a lagging worker and a lost region? |
| 38 | How far is the release from the floor, and what do packets of 1,500 bytes cost? |
| 131 | Blocks slowed from 36 to 48 ms apart with 104 gateways, and gateways changed relay 30 times a second. Is the first due to the longer time in transit after one late turn, and the second to racing relays against the executor? |
