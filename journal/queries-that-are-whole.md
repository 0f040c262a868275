# Queries that are whole and exact, and alerts that are true

## Remote read

**Problem.** Prometheus computed its functions over our points, and a point was a whole step. So `max_over_time(grove_mean[1d])` gave 35 kW at a step of a day and 80 kW
at a step of an hour. If step and range had no useful common divisor, a count over 3,600 s had 80 readings where there were 60.

**Rule.** The graph's step never changes what a function over a range gives.

| option | verdict |
| --- | --- |
| Refuse every function but a few | Not built. It would refuse a day's peak of hourly rounds, which is cheap. |
| Always send each round | Not built. A year's count at 40 rounds a second would be refused. |
| Send each round, unless the function gives the same for merged rounds | Chosen. The request names the innermost function. |

I nearly kept `avg_over_time(grove_mean[R])` at a step of R, since that one point is the exact mean of the readings. But it differs from the mean of the rounds' means, which
every other step gives, so the step would matter again. The refusal names the plain selector, which gives that mean.

The old steps had one length, the divisor of step and range. That was the mistake: a period only needs cuts where a range starts and ends, which is two pieces for any step.
A subquery evaluates at multiples of its step, and the request does not say that it is one. The manual made that the user's problem. Now both grids are cut, which costs at most twice
the points and nothing for aligned graphs. An `offset` inside a subquery is still unknown to Grove.

## A CSV address

A refusal past one page would have broken programs that follow `Grove-Next-From`. A streamed answer breaks nobody: such a program sees no header, and stops.

## A silent building

The alert needed every sensor to be silent. A held meter hid a dead building for 45 minutes, and a slow meter with no hold would have done the same. The log does not tell a held sensor's real
readings from its repeats, but a repeat at time T proves a report in the hold before T. A place has stopped if sensors are silent and nothing is proved to have come since their first missed reading.

Wrong first guess: "nothing since a sensor fell silent". In a building whose meters all report every 15 minutes, one dead meter falls silent just after the others' batch, and raises the alert for 15 minutes.
One silent sensor among several slower ones looks the same whether it or the building has died, so the alert wants two.

## Bands

Nothing says which band is good. The shipped alert now goes only by units in which the answer is known, and leaves other metrics alone.
