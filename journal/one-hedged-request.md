# A copy is one hedged request

## The problem

A message could be sent again in six ways: an SDK's second copy, a hedge, a trial, a resend after a failure, insisting past the
duplicate filter, and a mass quote's pull. Three fields of a copy said which of its attempts might still run, and a silent worker, a
failed one and a change of shards each kept them by their own code. Only one abandoned attempt was remembered, so a copy that had
outlived two workers could never be refused.

## What was done

A copy now has one attempt that the gateway waits for, and one set of the others, in `hedges.rs`. Every cause adds to that set, one
function gives up on an attempt, and one ends a hedge. The set takes 8 bytes until it is used.

## What was left

| way | why it stays |
|---|---|
| An SDK's second copy | It covers the loss of the gateway itself |
| A trial | Real hedges could time the spares if each notice named the attempt that won. That adds bytes to every notice, and a worker's filter turns most hedges away before they are timed. Not built |
| Insisting | It is one bit on an ordinary attempt |
| A pull | Making it at the worker needs a new reply, since the gateway must still learn its ration. That is more code than the three lines that it would replace |
