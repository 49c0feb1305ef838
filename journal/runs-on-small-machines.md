# Runs of steps on 80 small machines

**Question.** With runs of steps, one 32-core machine held Quaymark at 520,000 puts a second. On 80 two-core machines, 0.2.0 stopped near 400,000, because the hottest cut connector's
coordinator sent each item four times through tunnels that use its own cores. Loopback has no such cost, and no real round trips for TCP's congestion control.
Is that machine still the limit, and is it the server or the tunnels? Fewer machines cannot tell, since the mean machine is then the limit.
