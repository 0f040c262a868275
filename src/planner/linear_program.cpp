#include "planner/linear_program.h"

#include <ClpSimplex.hpp>
#include <algorithm>
#include <cmath>
#include <utility>

namespace grove::planning {
namespace {

// Rows or columns in the compressed form that Clp takes.
struct Batch {
  std::vector<CoinBigIndex> starts{0};
  std::vector<int> indexes;
  std::vector<double> factors;

  int size() const { return static_cast<int>(starts.size()) - 1; }
  void push(std::span<const LinearProgram::Term> terms) {
    for (const auto [index, factor] : terms) {
      indexes.push_back(index);
      factors.push_back(factor);
    }
    starts.push_back(static_cast<CoinBigIndex>(indexes.size()));
  }
};

}  // namespace

// Clp copies its matrix at each addition, so additions wait for the next solve.
struct LinearProgram::Pending {
  Batch columns;
  std::vector<double> costs;
  std::vector<std::vector<Term>> rows;
  std::vector<double> lower;
  std::vector<double> upper;
};

LinearProgram::LinearProgram()
    : solver_(std::make_unique<ClpSimplex>()), pending_(std::make_unique<Pending>()) {
  solver_->setLogLevel(0);
}

LinearProgram::~LinearProgram() = default;

int LinearProgram::add_variable(double cost, std::span<const Term> rows) {
  const int variable = solver_->numberColumns() + pending_->columns.size();
  std::vector<Term> in_solver;
  for (const Term& term : rows) {
    if (term.index < solver_->numberRows()) {
      in_solver.push_back(term);
    } else {
      pending_->rows[term.index - solver_->numberRows()].push_back({variable, term.factor});
    }
  }
  pending_->columns.push(in_solver);
  pending_->costs.push_back(cost);
  return variable;
}

int LinearProgram::add_at_most(std::span<const Term> variables, double limit) {
  return add_row(variables, -COIN_DBL_MAX, limit);
}

int LinearProgram::add_at_least(std::span<const Term> variables, double limit) {
  return add_row(variables, limit, COIN_DBL_MAX);
}

int LinearProgram::add_row(std::span<const Term> variables, double lower, double upper) {
  pending_->rows.emplace_back(variables.begin(), variables.end());
  pending_->lower.push_back(lower);
  pending_->upper.push_back(upper);
  return solver_->numberRows() + static_cast<int>(pending_->rows.size()) - 1;
}

bool LinearProgram::solve(std::size_t max_work) {
  const Pending added = std::exchange(*pending_, {});
  Batch rows;
  for (const std::vector<Term>& row : added.rows) rows.push(row);
  const Batch& columns = added.columns;
  solver_->addColumns(columns.size(), nullptr, nullptr, added.costs.data(), columns.starts.data(),
                      columns.indexes.data(), columns.factors.data());
  solver_->addRows(rows.size(), added.lower.data(), added.upper.data(), rows.starts.data(),
                   rows.indexes.data(), rows.factors.data());
  constexpr std::size_t pivots_to_set_up = 10;
  const std::size_t pivot_work = 1 + (solver_->numberRows() + solver_->getNumElements() / 4) / 2;
  solver_->setMaximumIterations(static_cast<int>((max_work - std::min(work_, max_work)) / pivot_work));
  solver_->dual();
  work_ += (solver_->numberIterations() + pivots_to_set_up) * pivot_work;
  return solver_->isProvenOptimal();
}

double LinearProgram::value(int variable) const {
  return variable < solver_->numberColumns() ? std::max(0.0, solver_->primalColumnSolution()[variable]) : 0;
}

double LinearProgram::price(int row) const {
  return row < solver_->numberRows() ? std::abs(solver_->dualRowSolution()[row]) : 0;
}

}  // namespace grove::planning
