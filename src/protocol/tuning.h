#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

// The protocol's times and ratios. They decide speed, and never a result. Limits on memory and on what a peer
// may send stand beside the code that enforces them.
namespace grove {

// Silence

// A link counts as busy for this long after a question or an order was sent on it.
inline constexpr Micros hot_time = 500 * millisecond;
// And as in use for this long after data came.
inline constexpr Micros warm_time = 1200 * millisecond;
// A failed child is missed sooner by those that send to it, so its parent need not hurry.
inline constexpr Micros warm_probe_gap = 800 * millisecond;
// Keeps an idle thin link nearly free.
inline constexpr Micros idle_probe_gap = 4 * second;
// TCP resends a lone lost packet only after 200 ms, but at once when a later one arrives.
inline constexpr Micros probes_per_wait = 3;
// Twice TCP's timeout for a packet that is lost twice, which older kernels cannot shorten.
inline constexpr Micros mending_time = 1200 * millisecond;
// A message waits for a processor at about this many places on its way to the log and back.
inline constexpr Micros lags_per_path = 6;
// The slowest answers of a busy machine take several times as long as the usual ones.
inline constexpr Micros patience_per_lag = 4;
// A lost probe takes two more round trips to show and to be sent again, and the third allows for jitter.
inline constexpr Micros patience_per_round_trip = 3;
// The kernel is asked this often for a link's round trip.
inline constexpr Micros round_trip_gap = 10 * second;
// An answer may take a round's time, up to this. Sooner news of a failure would save no round, and on
// thousands of links the probes and false alarms would cost more than all the readings.
inline constexpr Micros longest_round_patience = second;
// For a relay that another has already missed.
inline constexpr Micros suspect_answer_time = 15 * millisecond;
// A handshake costs a thin link more than waiting does.
inline constexpr Micros silence_before_closing = 3 * second;
// After a late answer, a link gets this long to be measured as slow...
inline constexpr Micros wary_time = 30 * second;
// ...with this many more packets' time for each answer.
inline constexpr Micros wary_packets = 40;
// A relay restarts in about this time.
inline constexpr Micros shortest_dial_gap = 50 * millisecond;
// A link that returns is in use again within a second.
inline constexpr Micros longest_dial_gap = 500 * millisecond;
// How long a source leaves a failed relay alone, at first...
inline constexpr Micros shortest_rest = 100 * millisecond;
// ...at most...
inline constexpr Micros longest_rest = 2 * second;
// ...and the calm after which it starts again.
inline constexpr Micros forgiven_after = 15 * second;
// New orders usually come within this, and moving would only cost the sources time.
inline constexpr Micros orphan_patience = 100 * millisecond;
// The same, when it is the leader that is gone.
inline constexpr Micros election_patience = 3 * second;

// How soon a quiet peer is probed while data moves, and how long an answer may take beyond the link's own
// time.
struct Vigilance {
  Micros probe_gap = 0;
  Micros answer_time = 0;
};
// A false alarm between nodes costs one link's partials. At a source it costs a handshake and a grant, and a
// crowd of sources hears its verdicts only every 55 ms.
inline constexpr Vigilance between_nodes{35 * millisecond, 60 * millisecond};
inline constexpr Vigilance with_sources{60 * millisecond, 160 * millisecond};

// Links

// How far ahead of the wire a node writes, so that the link stays busy while it waits for a core.
inline constexpr Micros write_lead = 20 * millisecond;
// On a busy machine it is longer by this many times the wait for a core...
inline constexpr Micros lead_per_lag = 2;
// ...up to what a shaper's queue holds.
inline constexpr Micros longest_write_lead = 70 * millisecond;
// What a link may send at once after a pause, as a shaper allows.
inline constexpr Micros write_burst = 4 * millisecond;
// Unreported bytes on a link, in time beyond two round trips. It bounds the queue of a link that is slower
// than stated.
inline constexpr Micros link_window_time = 150 * millisecond;
// Three reports in that time.
inline constexpr Micros report_gap = 50 * millisecond;
// Linux waits this long for a write that can carry its ACK.
inline constexpr Micros delayed_ack_time = 40 * millisecond;
// A link's use is its mean over about this time: several packets of a thin link.
inline constexpr Micros use_memory = second;
// From this use on, writes are whole packets...
inline constexpr double full_use = 0.9;
// ...or from this in overload, when a link may be slower than it is believed to be.
inline constexpr double loaded_full_use = 0.5;
// Below that, the gap between them falls with this power of the use.
inline constexpr double gap_curve = 3;
// Between frames at light load, where a wait shows.
inline constexpr Micros shortest_batch_interval = 4 * millisecond;
// Under load, where system calls cost more than the wait.
inline constexpr Micros longest_batch_interval = 20 * millisecond;
// The most that sleeping until one input arrives adds to an alarm's way through a relay.
inline constexpr Micros longest_doze = 5 * millisecond;
// With long rounds, a relay with few links may sleep for this part of the time that an answer may take.
inline constexpr Micros dozes_per_round_patience = 40;
// With more sources than this at a relay, their verdicts would be half of all messages.
inline constexpr std::size_t crowd_size = 16;
// A crowd may have this much of its segment's rate on the way.
inline constexpr Micros crowd_burst_time = 50 * millisecond;
// Its verdicts keep this gap...
inline constexpr Micros crowd_verdict_gap = 30 * millisecond;
// ...and then wait this long for an ack. Together they stay below a source's probe gap.
inline constexpr Micros crowd_wait_for_ack = 25 * millisecond;

// Slow links

// As long as a link's window.
inline constexpr Micros meter_sample_gap = 150 * millisecond;
// A shorter queue may be a lost packet's.
inline constexpr Micros min_congested_time = 2 * second;
// A rate that is out by this factor is believed on a rough measure.
inline constexpr std::size_t far_out_factor = 8;
// A source on a slow segment goes this much faster after each sample without a queue.
inline constexpr double pace_growth = 1.25;
// A link within this share of its stated rate is whole, and a smaller change needs no new plan.
inline constexpr double slow_share = 0.8;
// The least time between two trials of a slow link with padding.
inline constexpr Micros trial_gap = 5 * second;
// Two windows of the link.
inline constexpr Micros trial_length = 300 * millisecond;
// Trials take at most a thirtieth of a link.
inline constexpr Micros trials_per_pause = 30;
// A trial this far above the belief means that the link is whole again.
inline constexpr double recovery_factor = 1.5;
// While links are slow in several places, the others are presumed to be too, down to this share of their
// rate.
inline constexpr double least_presumed_share = 0.33;
// News of rates goes into the log at most this often.
inline constexpr Micros rate_news_gap = 500 * millisecond;

// Holding and credit

// How long a round waits for its siblings at the edge...
inline constexpr Micros edge_hold = 8 * millisecond;
// ...and for each hop below, so that the relay nearest to a straggler gives up first.
inline constexpr Micros hold_per_hop = 2 * millisecond;
// What load adds to a hold doubles over this many hops.
inline constexpr Micros hold_levels = 30;
// A long wait is forgotten over about this many rounds.
inline constexpr Micros wait_memory = 128;
// What is set aside gets this much for each byte of the rest, and all that is left over.
inline constexpr std::int64_t light_aside_sixteenths = 1;
// Its writes may take this part of a packet, however idle the link.
inline constexpr Micros least_aside_write = 3;
// Under load nothing is left over, and finality waits for the last source anyway.
inline constexpr std::int64_t loaded_aside_sixteenths = 112;
// A window must outlast a sensor that is a few tenths of a second late...
inline constexpr Micros base_window_time = 700 * millisecond;
// ...and the way to the log and back. At full rate it is also the wait, so it is no longer.
inline constexpr Micros window_per_path_time = 2;
// Twice this is a loaded relay's usual wait.
inline constexpr Micros batching_per_hop = 8 * millisecond;
// A change of credit is worth a packet of its own if it is this part of the window.
inline constexpr std::uint32_t credit_steps = 32;
// A source is told to leap once it is this part of the window behind most...
inline constexpr std::uint32_t lagging = 16;
// ...and rounds that are this part behind or ahead go aside.
inline constexpr std::uint32_t out_of_step = 8;
// A child that gets no acks hears of small changes of credit this often.
inline constexpr Micros small_credit_gap = second;
// Each tree has its share of every block, so this many keep all trees busy at once.
inline constexpr std::uint32_t blocks_per_window = 4;
// A source is healthy if it usually makes this share of the campus's rate. In overload the floor waits for
// it.
inline constexpr double healthy_pace = 0.25;
// It does so from this many windows behind.
inline constexpr Round windows_to_wait_for = 4;
// With room, the floor waits for one that makes this share of the plan's rate.
inline constexpr double brisk_pace = 0.5;
// A source's pace is sampled this often in a window's time...
inline constexpr Micros pace_samples_per_window = 4;
// ...and its usual pace is the mean of about this many samples.
inline constexpr double pace_memory = 8;
// A source that falls behind again before it has filled its holes may leap this often.
inline constexpr std::size_t max_open_leaps = 4;
// Rounds that come this long after their siblings have left, beyond what the links below explain, go aside.
inline constexpr Micros overtaken_time = 50 * millisecond;

// Load

// A queue stands if it has not drained in this time. The leader adjusts credit as often.
inline constexpr Micros standing_time = 200 * millisecond;
// A peak of the rate, or of the wait for processors, is forgotten over about this time.
inline constexpr Micros peak_memory = 3 * second;
// No coding gets this many times the plan's rate.
inline constexpr double impossible_pace = 64;
// The standing queue that shows a full link...
inline constexpr Micros full_queue = 30 * millisecond;
// ...and the one that the window aims for, which keeps the link busy between lumps.
inline constexpr Micros target_queue = 80 * millisecond;
// The share of the queue's error that one adjustment takes out of the window.
inline constexpr double window_gain = 0.2;
// Machines are busy from this wait for processors on...
inline constexpr Micros busy_lag = 4 * millisecond;
// ...and then remember it for up to this long.
inline constexpr Micros longest_lag_memory = 20 * second;
// With no queue for half its time, the window grows by this share in each adjustment.
inline constexpr double window_growth = 0.08;
// The wait for processors that shows a full machine, if sources also drift apart by this part of the window.
inline constexpr Micros full_lag = 20 * millisecond;
inline constexpr std::uint32_t drifting = 4;
// A queue that only some sensors meet may be a victim's catching up, so it must stand this long.
inline constexpr Micros local_overload_time = second;
// Overload ends after this long without a queue. That doubles whenever it returns at once...
inline constexpr Micros shortest_overload = second;
// ...up to this.
inline constexpr Micros longest_overload = 16 * second;
// As shares of the tempo's time, a window lasts this long while there is room...
inline constexpr double roomy_window = 0.55;
// ...and in overload from this...
inline constexpr double shortest_window = 0.3;
// ...to this, while there is a queue.
inline constexpr double longest_window = 1;
// Each is longer by this many times the wait for processors.
inline constexpr Micros window_per_lag = 6;
// Calm readings take far less than the model's widths, but may turn to noise.
inline constexpr std::uint32_t most_window_gain = 4;
// A source's frames are this many times the wait for processors apart...
inline constexpr Micros frame_per_lag = 4;
// ...at most this far...
inline constexpr Micros longest_frame_gap = 400 * millisecond;
// ...and in a crowd at least this far, which its verdicts wait anyway.
inline constexpr Micros crowd_frame_gap = 60 * millisecond;
// A frame and its answer cost a relay or a source about this much processor time, mostly in being woken. In
// convoys, frames need be no further apart than makes all these costs together take one core.
inline constexpr Micros frame_cost_per_node = 250;
// A campus for which that is less than this gains nothing by convoys.
inline constexpr Micros shortest_convoy_gap = 3 * longest_batch_interval;
// With processors to spare, frames are this many times closer, so that full links stay busy.
inline constexpr double short_convoys_per_long = 3;
// Busy processors make frames this many times the wait for them apart...
inline constexpr Micros convoy_gap_per_lag = 8;
// ...up to this.
inline constexpr Micros longest_convoy_gap = 1200 * millisecond;
// The window grows to hold this many frames, so that every stage of the way has one to work on...
inline constexpr std::uint32_t convoys_per_window = 8;
// ...or at least this many, where relays can afford no more.
inline constexpr std::uint32_t least_convoys_per_window = 4;
// A record in a partial of fewer rounds than this costs every node above much more, the leader too.
inline constexpr std::uint32_t convoy_partial_rounds = 16;
// To hold that many, a partial may take this part of the time between frames on its link.
inline constexpr Micros partials_per_quiet_time = 16;
// A relay lets a frame that is coming in gather for this part of that time...
inline constexpr Micros gatherings_per_quiet_time = 4;
// ...and at most this long, so that its reports still keep the link's window open.
inline constexpr Micros longest_gathering = link_window_time / 5;
// A tempo is in every relay's orders, so it changes only when it, or a hold, is out by this factor.
inline constexpr double rough_tolerance = 1.5;

// The names of sensors that skip

// A sensor with no reading for this long is silent, which is always told. Health counts in seconds.
inline constexpr Micros silence_time = second;
// Single skips that a source may name for each sensor. That is every pattern of skips at the usual rates.
inline constexpr Micros named_skips_per_s = 64;
// What a source can save up besides: enough for the replay of a file with many gaps.
inline constexpr Micros saved_named_skips = 32'768;
// Single skips fill a link this far...
inline constexpr Micros light_naming_percent = 80;
// ...or this far while sources wait for credit, when uneven delays would keep rounds from merging.
inline constexpr Micros loaded_naming_percent = 25;
// They delay the records behind them by about this much at most.
inline constexpr Micros longest_naming_burst = 100 * millisecond;
// So that a short lull on a full link does not pass for room.
inline constexpr Micros longest_naming_debt = 500 * millisecond;

// Repair

// A survey crosses a slow link up to this much later, so that control keeps to fast ones.
inline constexpr Micros longest_ask_delay = 30 * millisecond;
// A relay with this many links is a hub.
inline constexpr std::size_t least_links_of_hub = 32;
// A hub takes no control parent while another way up is this many times as fast...
inline constexpr double far_faster_link = 16;
// ...unless no survey has come over that for this long.
inline constexpr Micros patience_for_faster_survey = 3 * second;
// Up to this size a whole survey is as quick as local ones, and it renews the control tree.
inline constexpr std::size_t most_nodes_surveyed_whole = 1000;
// A local survey that leaves doubts is repeated this often at most, before orders are given.
inline constexpr unsigned most_local_repeats = 2;
// Alarms of one failure come together, and need one survey.
inline constexpr Micros min_repair_gap = 10 * millisecond;
// A new plan is orders for every relay, and measured rates are rough. It needs this gain at once...
inline constexpr double clear_gain = 1.2;
// ...or this one...
inline constexpr double small_gain = 1.02;
// ...once the links have been steady for this long.
inline constexpr Micros steady_time = 5 * second;
// If the plan in use has lost nothing, also for this many surveys, which take seconds on long thin chains.
inline constexpr Micros steady_surveys = 10;
// With no ack for this long and six windows, repair has failed.
inline constexpr Micros min_stall_time = 5 * second;
// Such times follow from the links' rates. In overload, processors or disks may be this much slower.
inline constexpr Micros overload_patience = 8;

// Sources and the log

// A longer run of skipped rounds goes in one Hello.
inline constexpr Round max_framed_gap = 256;
// Each Hello is a command in the log.
inline constexpr Micros lapsed_hello_gap = 250 * millisecond;
// A standby takes over within this.
inline constexpr Micros held_hello_gap = second;
// A seal on its own costs an entry of the log, and delays only the word "final".
inline constexpr Micros lone_seal_gap = second;
// A seal or an enquiry goes this much early, or an enquiry this much late, in order to ride with rows.
inline constexpr Micros ride_leeway = 200 * millisecond;
// It waits at a node for this long at most, and then goes on without its rows.
inline constexpr Micros rider_patience = 500 * millisecond;
// A rider's links are not watched as the control tree's are, so without an answer it is repeated after this.
inline constexpr Micros rider_answer_time = 2 * rider_patience;
// Brings news of edits, of the clock and of a retirement to a source that is quiet.
inline constexpr Micros enquiry_gap = 3 * second;
// A source that refuses readings says so this often, which its relay believes for a few times as long.
inline constexpr Micros refusing_gap = 2 * second;
inline constexpr Micros refusing_memory = 5 * refusing_gap;
// A relay looks this often at which segments have sources...
inline constexpr Micros segment_news_gap = 500 * millisecond;
// ...and says it again this long after a survey, so as not to delay repairs.
inline constexpr Micros segment_news_pause = 2 * second;
// The leader hears within this that an idle source is cut off.
inline constexpr Micros cut_notice_time = idle_probe_gap + mending_time + segment_news_gap + second;
// Supplements go ahead of other data, so a batch shrinks until it is answered this soon.
inline constexpr Micros supplement_time = 200 * millisecond;
// Enough to keep the disks busy.
inline constexpr std::size_t max_entries_in_flight = 4;
// Under load, entries gather for this long.
inline constexpr Micros entry_gap = millisecond;
// The log is cut at checkpoints, between chapters. Each may let results outlive the retention by this share.
inline constexpr Micros checkpoints_per_retention = 8;
// Working out credit looks at every lease.
inline constexpr Micros floor_gap = 2 * millisecond;

}  // namespace grove
