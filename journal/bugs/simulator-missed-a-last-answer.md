# The gateway's simulator missed a lost gateway's last answer

- **Found by** a model, in seeds 253423 and 280221, as "an acknowledged reading is missing".
- **Cause.** Both readings were taken under 80 ms before their gateway was lost and retired. The contract was told of the retirement as the command
  began, and not again until it had ended, so an answer that was on its way stayed binding. Grove was right.
- **Fix.** The contract is also told while the command runs. Both seeds pass, with the same stories.
