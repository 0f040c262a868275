#pragma once

#include <limits>
#include <memory>
#include <span>

class ClpSimplex;

namespace grove::planning {

// A minimization over variables >= 0 that can grow between solves, each starting from the last solution.
class LinearProgram {
 public:
  struct Term {
    int index = 0;  // Of a variable in a row, or of a row in a variable.
    double factor = 0;
  };

  LinearProgram();
  ~LinearProgram();

  // Each returns the new index. Terms may name anything that was added before.
  int add_variable(double cost, std::span<const Term> rows = {});
  int add_at_most(std::span<const Term> variables, double limit);
  int add_at_least(std::span<const Term> variables, double limit);

  // False if there is no optimum, or if work() would pass `max_work` before it is found.
  bool solve(std::size_t max_work = std::numeric_limits<int>::max());

  // From the last solve, and 0 for what was added since.
  double value(int variable) const;
  double price(int row) const;  // How much the optimum depends on the row's limit. Not negative.

  // Grows with the time spent solving, and is the same on every machine.
  std::size_t work() const { return work_; }

 private:
  struct Pending;

  int add_row(std::span<const Term> variables, double lower, double upper);

  std::unique_ptr<ClpSimplex> solver_;
  std::unique_ptr<Pending> pending_;
  std::size_t work_ = 0;
};

}  // namespace grove::planning
